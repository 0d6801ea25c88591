package peer

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// route names the node of one validator or archive that hosts a partition.
type route struct {
	key       protocol.PublicKey
	partition protocol.PartitionID
}

type routeTable map[route]*remote

func (r routeTable) addRemote(added *remote) {
	for _, partition := range added.partitions {
		r[route{added.key, partition}] = added
	}
}

// findEqualRemote returns the table's remote at address, or nil.
func (r routeTable) findEqualRemote(address *endpoint) *remote {
	if found := r[route{address.key, address.partitions[0]}]; found != nil && found.isEqual(address) {
		return found
	}
	return nil
}

// addressBook holds the three sources of addresses, in order of precedence. A
// wrong address only costs time, because TLS checks the key. A learned one is
// forgotten when a dial to it fails, and a configured one then yields to a hint.
type addressBook struct {
	// announced holds what peers said about themselves, where that differs from configured.
	announced  routeTable
	configured routeTable
	// hinted holds what peers said about others.
	hinted routeTable
}

func (b *addressBook) lookUpRemote(destination route) *remote {
	configured, hinted := b.configured[destination], b.hinted[destination]
	if configured != nil && configured.isFailing.Load() {
		return cmp.Or(b.announced[destination], hinted, configured)
	}
	return cmp.Or(b.announced[destination], configured, hinted)
}

// peerSet is an immutable snapshot of the keys that may connect.
type peerSet struct {
	epoch      protocol.Epoch
	configured []Info
	// others lists the configured peers and the members of the last two epochs, without the own key.
	others []Info
	names  map[protocol.PublicKey]string
}

// SetNodes replaces the configured nodes. Connections to unchanged ones stay open.
func (t *Transport) SetNodes(nodes []Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	configured, infos := routeTable{}, make([]Info, len(nodes))
	for index, node := range nodes {
		infos[index] = node.Info
		if node.Address != "" && len(node.Partitions) > 0 {
			configured.addRemote(t.reuseRemote(t.addresses.configured, endpoint{node.Key, node.Partitions, node.Address}))
		}
	}
	t.addresses.configured = configured
	t.peers.Store(t.buildPeerSet(infos))
}

// ListPeers implements Sender.
func (t *Transport) ListPeers() []Info { return t.loadPeers().others }

func (t *Transport) loadPeers() *peerSet {
	for {
		peers := t.peers.Load()
		if peers.epoch == t.verifier.LatestEpoch().Epoch {
			return peers
		}
		t.peers.CompareAndSwap(peers, t.buildPeerSet(peers.configured))
	}
}

func (t *Transport) buildPeerSet(configured []Info) *peerSet {
	latest := t.verifier.LatestEpoch()
	members := latest.Members
	if previous, found := t.verifier.FindEpoch(max(latest.Epoch, 1) - 1); found {
		members = slices.Concat(members, previous.Members)
	}
	candidates := slices.Clone(configured)
	for _, member := range members {
		candidates = append(candidates, Info{Key: member.Key, Name: member.Name})
	}
	peers := &peerSet{epoch: latest.Epoch, configured: configured, names: map[protocol.PublicKey]string{}}
	for _, candidate := range candidates {
		if _, isListed := peers.names[candidate.Key]; isListed {
			continue
		}
		peers.names[candidate.Key] = candidate.Name
		if candidate.Key != t.self.key {
			peers.others = append(peers.others, candidate)
		}
	}
	return peers
}

func (t *Transport) isAuthorized(key protocol.PublicKey) bool {
	_, isKnown := t.loadPeers().names[key]
	return isKnown || key == t.self.key
}

func (t *Transport) describePeer(key protocol.PublicKey) string {
	if name := t.loadPeers().names[key]; name != "" {
		return name
	}
	return key.String()
}

func (t *Transport) findRemote(destination route) *remote {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.addresses.lookUpRemote(destination)
}

// reuseRemote returns the remote that table has for address, or a new one.
func (t *Transport) reuseRemote(table routeTable, address endpoint) *remote {
	if found := table.findEqualRemote(&address); found != nil {
		return found
	}
	return newRemote(t, address)
}

// resolveInboundRemote returns the remote of a peer that has connected, and
// routes the peer's partitions to it.
func (t *Transport) resolveInboundRemote(address endpoint) *remote {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	configured := t.addresses.configured[route{address.key, address.partitions[0]}]
	if configured != nil && address.address == "" {
		address.address = configured.address
	}
	if configured != nil && configured.isEqual(&address) {
		for _, partition := range address.partitions {
			delete(t.addresses.announced, route{address.key, partition})
		}
		return configured
	}
	announced := t.reuseRemote(t.addresses.announced, address)
	t.addresses.announced.addRemote(announced)
	return announced
}

// replaceFailedRoutes forgets the learned routes to failed. A route without another address
// returns to an open connection: its peer announces itself only on a new one.
func (t *Transport) replaceFailedRoutes(failed *remote) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, table := range []routeTable{t.addresses.announced, t.addresses.hinted} {
		for _, partition := range failed.partitions {
			if destination := (route{failed.key, partition}); table[destination] == failed {
				delete(table, destination)
			}
		}
	}
	for _, connected := range t.connections[failed.key] {
		for _, partition := range connected.remote.partitions {
			destination := route{failed.key, partition}
			if current := t.addresses.lookUpRemote(destination); current == nil || current == failed && connected.remote != failed {
				t.addresses.announced[destination] = connected.remote
			}
		}
	}
}

// requestAddresses asks one connected peer, chosen at random, for the addresses that it knows.
func (t *Transport) requestAddresses() {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var candidates []*connection
	for _, connections := range t.connections {
		for candidate := range connections {
			candidates = append(candidates, candidate)
		}
	}
	if len(candidates) > 0 {
		chosen := candidates[rand.IntN(len(candidates))]
		chosen.pendingAddressRequests.Add(1)
		chosen.sendControlFrame(kindAddressRequest, nil)
	}
}

func (t *Transport) encodeAddresses() []byte {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	var addresses addressList
	for _, table := range []routeTable{t.addresses.announced, t.addresses.configured, t.addresses.hinted} {
		for destination, known := range table {
			isFirstRoute := destination.partition == known.partitions[0]
			if isFirstRoute && known == t.addresses.lookUpRemote(destination) && len(addresses) < maxAddressHints {
				addresses = append(addresses, known.endpoint)
			}
		}
	}
	return codec.Encode(&addresses)
}

func (t *Transport) addAddressHints(encoded []byte) error {
	addresses, err := codec.Decode[addressList](encoded)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, address := range *addresses {
		lacksRoute := slices.ContainsFunc(address.partitions, func(partition protocol.PartitionID) bool {
			current := t.addresses.lookUpRemote(route{address.key, partition})
			return current == nil || current.isFailing.Load() && current.address != address.address && !current.control.isConnected()
		})
		if lacksRoute && address.address != "" && t.isAuthorized(address.key) {
			t.addresses.hinted.addRemote(newRemote(t, address))
		}
	}
	return nil
}
