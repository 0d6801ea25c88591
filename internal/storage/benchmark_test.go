//go:build unix

package storage

import (
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/corvane-pay/cairn/internal/cputime"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

// The store benchmarks write gigabytes and run once: pass -benchtime 1x.
const (
	benchmarkPartitions = 4
	benchmarkChains     = 250_000
	benchmarkHeadBytes  = 2000
	megabyte            = 1e6
)

// storeBenchmark is a Pebble store on the real file system with resource counters.
type storeBenchmark struct {
	*testing.B
	engine      *pebbleEngine
	partitions  []*PartitionStore
	random      *rand.Rand
	randomBytes []byte
	writes      *countingFS
	startCPU    time.Duration
}

func newStoreBenchmark(b *testing.B, files vfs.FS, adjustOptions func(*pebble.Options)) *storeBenchmark {
	s := &storeBenchmark{
		B: b, random: rand.New(rand.NewPCG(rand.Uint64(), 0)), randomBytes: make([]byte, 64<<20), writes: &countingFS{FS: files},
	}
	_, _ = rand.NewChaCha8(s.drawRef(0).Hash).Read(s.randomBytes)
	options := newPebbleOptions()
	adjustOptions(options)
	engine, err := openPebble(s.writes, b.TempDir(), options, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, engine.Close()) })
	s.engine = engine.(*pebbleEngine)
	s.engine.pacer.stopPacing() // The benchmarks simulate time.
	for partition := range protocol.PartitionID(benchmarkPartitions) {
		store, err := NewStore(engine, nil).OpenPartition(partition)
		require.NoError(b, err)
		s.partitions = append(s.partitions, store)
	}
	return s
}

func keepOptions(*pebble.Options) {}

func (s *storeBenchmark) drawBytes(size int) []byte {
	return s.randomBytes[s.random.IntN(len(s.randomBytes)-size):][:size]
}

func (s *storeBenchmark) drawRef(locator int) merkle.Ref {
	ref := merkle.Ref{Locator: uint16(locator), Count: 1}
	for offset := 0; offset < len(ref.Hash); offset += 8 {
		binary.BigEndian.PutUint64(ref.Hash[offset:], s.random.Uint64())
	}
	return ref
}

func (s *storeBenchmark) waitForCompactions() {
	for isCompacting := true; isCompacting; isCompacting = s.engine.database.Metrics().Compact.NumInProgress > 0 {
		time.Sleep(20 * time.Millisecond)
	}
}

func (s *storeBenchmark) resetCounters() {
	s.waitForCompactions()
	s.writes.writtenBytes.Store(0)
	s.startCPU = cputime.MeasureProcess()
}

// reportUsage reports the resources used per unit since resetCounters, compactions included.
func (s *storeBenchmark) reportUsage(unitCount float64, unit string) {
	s.StopTimer()
	s.waitForCompactions()
	s.ReportMetric((cputime.MeasureProcess()-s.startCPU).Seconds()*1000/unitCount, "cpu-ms/"+unit)
	s.ReportMetric(float64(s.writes.writtenBytes.Load())/megabyte/unitCount, "written-MB/"+unit)
}

// reportReadCost reports the CPU time of reading a key that drawKey returns.
func (s *storeBenchmark) reportReadCost(unit string, drawKey func() Key) {
	const readCount = 20_000
	start := cputime.MeasureProcess()
	for range readCount {
		if _, err := s.partitions[0].Read(drawKey()); err != nil {
			s.Fatal(err)
		}
	}
	s.ReportMetric(float64((cputime.MeasureProcess()-start).Microseconds())/readCount, "cpu-us/"+unit)
}

type countingFS struct {
	vfs.FS
	writtenBytes atomic.Int64
}

func (f *countingFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(path, category)
	return countingFile{file, f}, err
}

func (f *countingFS) ReuseForWrite(oldPath, newPath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldPath, newPath, category)
	return countingFile{file, f}, err
}

type countingFile struct {
	vfs.File
	files *countingFS
}

func (f countingFile) Write(data []byte) (int, error) {
	f.files.writtenBytes.Add(int64(len(data)))
	return f.File.Write(data)
}
