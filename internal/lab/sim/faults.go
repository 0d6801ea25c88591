package sim

import (
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/corvane-pay/cairn/internal/fault"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/replica/consensus"
	"github.com/corvane-pay/cairn/internal/storage"
)

const (
	eventProgressLost       = "lost or old progress records"
	eventSavepointCorrupted = "flipped bit in a savepoint file"
	faultCongestion         = "congestion"
)

// faultKind injects one fault that concerns the running node n, and reports
// whether the fault model allowed it.
type faultKind struct {
	name   string
	inject func(s *simulation, n *node) bool
}

var faultKinds = []faultKind{
	{"crash", (*simulation).injectCrash},
	{"power loss", (*simulation).injectPowerLoss},
	{"wipe", (*simulation).injectWipe},
	{"mass wipe", (*simulation).injectMassWipe},
	{"backup", (*simulation).injectBackupAndRollback},
	{"pause", (*simulation).injectPause},
	{"one-way cut", (*simulation).injectOneWayCut},
	{"network partition", (*simulation).injectNetworkPartition},
	{"unreliable network", (*simulation).injectUnreliableNetwork},
	{"clock skew", (*simulation).injectClockSkew},
	{"chain write fault", (*simulation).injectChainWriteFault},
	{"disk fault", (*simulation).injectDiskFault},
	{"store corruption", (*simulation).injectStoreCorruption},
	{"held delivery", (*simulation).injectHeldDelivery},
	{"corrupt snapshots", (*simulation).injectCorruptSnapshots},
	{"committee change", (*simulation).startCommitteeChange},
	{"resource shortage", (*simulation).injectResourceShortage},
}

func (s *simulation) injectRandomFault() {
	kind := drawElement(s.random, s.scenario.faults...)
	if n := s.drawNode((*node).isRunning); n != nil && kind.inject(s, n) {
		s.recordEvent(kind.name, "node", n.Name)
	}
}

// scheduleFaultEnd runs end after a short, medium or long time, unless the
// network is healed first.
func (s *simulation) scheduleFaultEnd(end func()) {
	s.scheduler.Schedule(s.drawDuration(drawElement(s.random, 50*time.Millisecond, time.Second, 7*time.Second)), func() {
		if !s.isHealed {
			end()
		}
	})
}

// canLoseState reports whether n may lose or corrupt its disk within the fault limit.
func (s *simulation) canLoseState(n *node) bool {
	others := s.listNodes(func(other *node) bool { return other != n && other.isFaulty() })
	return !n.Archive && len(others) < s.genesis.Committee.FaultLimit()
}

func (s *simulation) injectCrash(n *node) bool {
	s.crashNode(n)
	s.scheduleFaultEnd(func() { s.startNode(n) })
	return true
}

func (s *simulation) injectPowerLoss(*node) bool {
	for _, n := range s.listNodes((*node).isRunning) {
		s.injectCrash(n)
	}
	return true
}

func (s *simulation) wipeNode(n *node) {
	if s.proposedEpoch != nil {
		s.recordEvent("wipe during a committee change", "node", n.Name)
	}
	s.replaceDisk(n, newDisk(n.faults))
	s.replaceProgress(n, nil)
	n.isCorrupt = false
}

func (s *simulation) replaceDisk(n *node, replacement *disk) {
	s.injectCrash(n)
	s.checker.forgetLocks(n)
	n.disk, n.isRecovering = replacement, true
}

// replaceProgress may replace the progress records of n, which is down.
func (s *simulation) replaceProgress(n *node, replacement map[protocol.PartitionID]consensus.ProgressRecord) {
	if s.scenario.losesProgressRecords && s.drawBool(0.75) {
		s.recordEvent(eventProgressLost, "node", n.Name)
		n.progress = replacement
	}
}

func (s *simulation) injectWipe(n *node) bool {
	if !s.canLoseState(n) {
		return false
	}
	s.wipeNode(n)
	return true
}

// injectMassWipe wipes one member less than a quorum (F3), which is safe even
// if the durability margin was missed, provided that no survivor is faulty.
// During a committee change, it uses the smaller quorum of the two committees.
func (s *simulation) injectMassWipe(*node) bool {
	if len(s.listNodes((*node).isFaulty)) > 0 {
		return false
	}
	committee := s.getLatestEpoch()
	quorum := committee.Quorum()
	if s.proposedEpoch != nil {
		s.recordEvent("mass wipe during a committee change")
		quorum = min(s.proposedEpoch.Quorum(), s.epochs[s.proposedEpoch.Epoch-1].Quorum())
	}
	for _, index := range s.random.Perm(len(committee.Members))[:quorum-1] {
		for _, n := range s.nodes {
			if n.Key == committee.Members[index].Key {
				s.wipeNode(n)
			}
		}
	}
	return true
}

func (s *simulation) injectBackupAndRollback(n *node) bool {
	backup, progress, isCorrupt := n.disk.cloneAfterCrash(s.random), maps.Clone(n.progress), n.isCorrupt
	s.scheduleFaultEnd(func() {
		if !n.isRetired && s.canLoseState(n) {
			s.recordEvent("rollback", "node", n.Name)
			s.replaceDisk(n, backup)
			s.replaceProgress(n, progress)
			n.isCorrupt = isCorrupt
		}
	})
	return true
}

func (s *simulation) injectPause(n *node) bool {
	n.process.loop.Pause()
	s.scheduleFaultEnd(n.process.loop.Resume)
	return true
}

func (s *simulation) cutMatchingLinks(isCut func(from, to *node) bool) bool {
	var links []link
	for _, from := range s.nodes {
		for _, to := range s.nodes {
			if isCut(from, to) {
				links = append(links, link{from, to})
				s.cutLinks[link{from, to}]++
			}
		}
	}
	s.scheduleFaultEnd(func() {
		for _, cut := range links {
			s.cutLinks[cut]--
		}
	})
	return true
}

func (s *simulation) injectOneWayCut(n *node) bool {
	isOutgoing, probability := s.drawBool(0.5), drawElement(s.random, 0.5, 1)
	return s.cutMatchingLinks(func(from, to *node) bool {
		return (isOutgoing && from == n || !isOutgoing && to == n) && s.drawBool(probability)
	})
}

func (s *simulation) injectNetworkPartition(*node) bool {
	sides := s.random.Uint64()
	return s.cutMatchingLinks(func(from, to *node) bool { return sides>>from.index&1 != sides>>to.index&1 })
}

func (s *simulation) injectUnreliableNetwork(*node) bool {
	drawProbability := func() float64 { return drawElement(s.random, 0, 0.05, 0.3) }
	s.conditions = networkConditions{loss: drawProbability(), duplication: drawProbability(), longDelay: drawProbability()}
	s.scheduleFaultEnd(func() { s.conditions = networkConditions{} })
	return true
}

func (n *node) setClockSkew(skew time.Duration) {
	n.clockSkew = skew
	if n.isRunning() {
		n.process.loop.ClockSkew = skew
	}
}

// injectClockSkew steps the clock by up to twice the skew that voters tolerate.
func (s *simulation) injectClockSkew(n *node) bool {
	n.setClockSkew(s.drawDuration(4*s.network.MaxClockSkew) - 2*s.network.MaxClockSkew)
	s.scheduleFaultEnd(func() { n.setClockSkew(0) })
	return true
}

// injectSettings replaces the injected faults of the honest ones among nodes for a time.
func (s *simulation) injectSettings(settings fault.Settings, nodes ...*node) bool {
	applySettings := func(settings fault.Settings) {
		for _, n := range nodes {
			if n.isHonest() {
				n.faults.Set(settings)
			}
		}
	}
	applySettings(settings)
	s.scheduleFaultEnd(func() { applySettings(fault.Settings{}) })
	return true
}

func (s *simulation) injectChainWriteFault(n *node) bool {
	probability := drawElement(s.random, 0, 0.5, 1)
	nodes := s.listNodes(func(other *node) bool { return other == n || s.drawBool(probability) })
	return s.injectSettings(fault.Settings{FailWrites: fault.Rule{Probability: 0.8, Chain: new(s.drawChain())}, AppliedFraction: 0.5}, nodes...)
}

func (s *simulation) injectDiskFault(n *node) bool {
	p := n.process
	p.hadStorageFault = true
	s.scheduleFaultEnd(func() {
		if n.process == p && !p.satisfies(hasNoStoppedChain) {
			s.injectCrash(n)
		}
	})
	return s.injectSettings(drawElement(s.random,
		fault.Settings{DiskFull: true},
		fault.Settings{FailWrites: fault.Rule{Probability: 0.1}, AppliedFraction: 0.5},
		fault.Settings{FileSystem: fault.FileSystemSettings{WriteError: 0.03, ShortWrite: 0.05, SyncError: 0.05}},
	), n)
}

func (s *simulation) injectResourceShortage(n *node) bool {
	n.resourceShortage = errResourceShortage
	s.scheduleFaultEnd(func() { n.resourceShortage = nil })
	return true
}

func (s *simulation) injectStoreCorruption(n *node) bool {
	store := drawElement(s.random, n.process.stores...)
	if s.getLatestEpoch().HasVersion(protocol.Version4) && s.drawBool(0.6) {
		return s.canLoseState(n) && s.corruptSavepointFile(n, store)
	}
	keys, err := store.ListKeys()
	if err != nil || len(keys) == 0 || !s.canLoseState(n) {
		return false
	}
	return s.corruptItem(n, store, drawElement(s.random, keys...))
}

func (s *simulation) corruptItem(n *node, store *storage.PartitionStore, key storage.Key) bool {
	value, err := store.Read(key)
	n.isCorrupt = true
	return err == nil && n.disk.engine.Write([]storage.Mutation{{Key: key[:], Value: s.flipRandomBit(value)}}) == nil
}

// corruptSavepointFile flips a bit in the files that hold the chains and outcomes of protocol version 4.
func (s *simulation) corruptSavepointFile(n *node, store *storage.PartitionStore) bool {
	directory, err := store.PrepareSavepoints()
	if err != nil {
		return false
	}
	names, err := n.disk.files.List(directory.Path)
	if err != nil || len(names) == 0 {
		return false
	}
	slices.Sort(names)
	file, err := n.disk.files.OpenReadWrite(n.disk.files.PathJoin(directory.Path, drawElement(s.random, names...)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return false
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	if err != nil || len(content) == 0 {
		return false
	}
	n.isCorrupt = true
	s.counters[eventSavepointCorrupted]++
	_, err = file.WriteAt(s.flipRandomBit(content), 0)
	return err == nil && file.Sync() == nil
}

func (s *simulation) flipRandomBit(data []byte) []byte {
	altered := slices.Clone(data)
	altered[s.random.IntN(len(altered))] ^= 1 << s.random.IntN(8)
	return altered
}

func (s *simulation) injectHeldDelivery(*node) bool {
	return s.injectSettings(fault.Settings{HoldDelivery: true}, s.nodes...)
}

func (s *simulation) injectCorruptSnapshots(*node) bool {
	rule := drawElement(s.random, fault.Rule{Probability: 0.3}, fault.Rule{Probability: 1, Chain: new(s.drawChain())})
	return s.injectSettings(fault.Settings{CorruptSnapshots: rule}, s.nodes...)
}
