package genesis

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/corvane-pay/cairn/internal/ledger/chain"
	"github.com/corvane-pay/cairn/internal/protocol/merkle"
)

const (
	// recordValueBytes is the size of every generated record but a chain's last.
	recordValueBytes = 4 << 10
	// sizeDeviation is the standard deviation of the logarithm of a chain's
	// record bytes. At 2, the largest 1% of the chains hold about 37% of the bytes.
	sizeDeviation = 2
)

// DistributeRecordBytes adds exactly totalBytes to the RecordBytes of accounts,
// in log-normal shares that depend only on seed.
func DistributeRecordBytes(accounts []Account, totalBytes, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	cumulativeWeights := make([]float64, len(accounts))
	var totalWeight float64
	for index := range cumulativeWeights {
		totalWeight += math.Exp(sizeDeviation * random.NormFloat64())
		cumulativeWeights[index] = totalWeight
	}
	var assignedBytes uint64
	for index, weight := range cumulativeWeights {
		share := uint64(weight/totalWeight*float64(totalBytes)) - assignedBytes
		accounts[index].RecordBytes += share
		assignedBytes += share
	}
}

// buildRecords generates the incompressible records of account, named "record-0",
// "record-1" and so on, and returns the root of their map.
func buildRecords(account *Account, writePage func(merkle.Page) error) (merkle.Ref, error) {
	if account.RecordBytes == 0 {
		return merkle.Ref{}, nil
	}
	type record struct {
		key   merkle.Hash
		index uint64
	}
	var name, encoded []byte
	records := make([]record, (account.RecordBytes-1)/recordValueBytes+1)
	for index := range uint64(len(records)) {
		name = appendRecordName(name[:0], index)
		records[index] = record{chain.ComputeRecordKey(name), index}
	}
	slices.SortFunc(records, func(a, b record) int { return bytes.Compare(a.key[:], b.key[:]) })

	random := rand.NewChaCha8(merkle.ComputeHash(binary.BigEndian.AppendUint64(account.Owner[:], uint64(account.ID))))
	builder := merkle.NewBuilder(chain.MapRecords.Layout(), writePage)
	buffer := make([]byte, min(recordValueBytes, account.RecordBytes))
	for _, record := range records {
		value := buffer[:min(recordValueBytes, account.RecordBytes-record.index*recordValueBytes)]
		_, _ = random.Read(value) // ChaCha8 always fills the buffer.
		name = appendRecordName(name[:0], record.index)
		encoded = chain.AppendRecord(encoded[:0], name, value)
		if err := builder.Add(record.key[:], encoded); err != nil {
			return merkle.Ref{}, err
		}
	}
	return builder.Finish()
}

func appendRecordName(buffer []byte, index uint64) []byte {
	return strconv.AppendUint(append(buffer, "record-"...), index, 10)
}
