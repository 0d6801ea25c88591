package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/corvane-pay/cairn/internal/ops/loadhistory"
	"github.com/corvane-pay/cairn/internal/protocol"
)

// historyFile holds the records of one file that depend on its clock.
type historyFile struct {
	mutex                sync.Mutex
	startCount, endCount int
	answers              map[answerScope][]answer
	// keysByName holds the keys that were read under each name. A key rotation gives a name several.
	keysByName map[string][]protocol.PublicKey
}

// answerScope groups the answers whose batch heights must not decrease.
type answerScope struct {
	// run is empty for a payment's result. So is key, if its record has only the validator's name.
	run, validator string
	key            protocol.PublicKey
	partition      protocol.PartitionID
}

// answer is a batch height that a validator showed between two times, in microseconds.
type answer struct {
	startedAt, completedAt int64
	batchHeight            protocol.BatchHeight
}

func (a *auditor) readHistories(ctx context.Context) error {
	for _, path := range a.options.HistoryFiles {
		file := &historyFile{answers: map[answerScope][]answer{}, keysByName: map[string][]protocol.PublicKey{}}
		if err := readChunks(ctx, path, func(chunk []byte) error { return a.readHistoryChunk(file, chunk) }); err != nil {
			// Only a sequential read knows the line number.
			return cmp.Or(ctx.Err(), loadhistory.ReadFile(path, a.validateRecord), err)
		}
		if file.startCount > file.endCount {
			a.options.CompleteHistory = false
			a.addLimitation(CheckClientResults, StatusPartial, "a run in %s did not end, so its last payments are missing", path)
		}
		a.checkMonotonicReads(file)
	}
	if len(a.options.HistoryFiles) == 0 {
		a.addLimitation(CheckClientResults, StatusSkipped, "no client history was given")
	}
	if a.report.Counts.ClientReads == 0 {
		a.addLimitation(CheckMonotonicReads, StatusSkipped, "no client history with reads was given")
	}
	return nil
}

// readChunks passes the file at path to visit, concurrently, in chunks of whole lines.
func readChunks(ctx context.Context, path string, visit func(chunk []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for reader := bufio.NewReader(file); err == nil && ctx.Err() == nil; {
		chunk := bytes.NewBuffer(make([]byte, 0, historyChunkBytes+bufio.MaxScanTokenSize))
		if _, err = io.CopyN(chunk, reader, historyChunkBytes); err == nil {
			var lineEnd []byte
			lineEnd, err = reader.ReadBytes('\n')
			chunk.Write(lineEnd)
		}
		group.Go(func() error { return visit(chunk.Bytes()) })
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, group.Wait(), file.Close())
}

func (a *auditor) validateRecord(record loadhistory.Record) error {
	switch {
	case record.Start != nil && record.Start.Network != a.genesis.Network().ID:
		return fmt.Errorf("history is of network %s, expected %s", record.Start.Network, a.genesis.Network().ID)
	case record.Payment != nil && !slices.Contains(statusNames, record.Payment.Status):
		return fmt.Errorf("payment status %q is not one of %v", record.Payment.Status, statusNames)
	case record.Read != nil && record.Read.Error == "":
		return new(protocol.Hash).UnmarshalText([]byte(record.Read.StateHash))
	}
	return nil
}

func (a *auditor) readHistoryChunk(file *historyFile, chunk []byte) error {
	payments := make([][]*loadhistory.Payment, len(a.partitions))
	err := loadhistory.Read(bytes.NewReader(chunk), func(record loadhistory.Record) error {
		if err := a.validateRecord(record); err != nil {
			return err
		}
		if payment := record.Payment; payment != nil {
			id := a.genesis.PartitionOf(payment.Sender)
			payments[id] = append(payments[id], payment)
			return nil
		}
		file.mutex.Lock()
		defer file.mutex.Unlock()
		if read := record.Read; read != nil && !slices.Contains(file.keysByName[read.ValidatorName], read.Validator) {
			file.keysByName[read.ValidatorName] = append(file.keysByName[read.ValidatorName], read.Validator)
		}
		switch {
		case record.Start != nil:
			file.startCount++
		case record.End != nil:
			file.endCount++
		case record.Read.Error == "":
			return a.getPartition(record.Read.Chain).addClientRead(file, record.Read)
		}
		return nil
	})
	for _, p := range a.partitions {
		p.addClientResults(payments[p.id])
		file.addAcknowledgements(p.id, payments[p.id])
	}
	return err
}

func (p *partition) addClientResults(payments []*loadhistory.Payment) {
	results := make([]clientResult, len(payments))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts.ClientPayments += len(payments)
	for index, payment := range payments {
		key := operationKey{payment.Sender, payment.ID}
		results[index] = clientResult{
			recipient: payment.Recipient, firstHop: *cmp.Or(payment.Via, &payment.Recipient), amount: payment.Amount,
			blockHeight: payment.BlockHeight, creditBlockHeight: payment.CreditBlockHeight,
			batchHeight: payment.BatchHeight, creditBatchHeight: payment.CreditBatchHeight,
			previous: p.clientResults[key], status: resultStatus(slices.Index(statusNames, payment.Status)),
		}
		if payment.Reason == statusConflict.String() {
			results[index].status = statusConflict
		}
		p.clientResults[key] = &results[index]
	}
}

// addClientRead records a successful read. The caller must hold file.mutex.
func (p *partition) addClientRead(file *historyFile, read *loadhistory.ChainRead) error {
	p.report.Counts.ClientReads++
	scope := answerScope{read.Run, read.ValidatorName, read.Validator, p.id}
	file.answers[scope] = append(file.answers[scope], answer{read.StartedAt, read.CompletedAt, read.BatchHeight})
	p.checkOutageRead(read)
	state := chainState{height: read.BlockHeight, balance: read.Balance, outboxSize: unknownOutboxSize}
	err := state.stateHash.UnmarshalText([]byte(read.StateHash))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.counts.ChainStates++
	p.addObservation(read.Chain, state, witness{read.ValidatorName, read.BatchHeight})
	return err
}

// addAcknowledgements records when each validator first reported a payment in each batch.
func (f *historyFile) addAcknowledgements(partition protocol.PartitionID, payments []*loadhistory.Payment) {
	type reporter struct {
		witness
		validatorKey protocol.PublicKey
	}
	earliest := map[reporter]int64{}
	for _, payment := range payments {
		if key := (reporter{witness{payment.Validator, payment.BatchHeight}, payment.ValidatorKey}); key.name != "" {
			reportedAt := cmp.Or(payment.SentAt, payment.CompletedAt)
			earliest[key] = min(cmp.Or(earliest[key], reportedAt), reportedAt)
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for key, reportedAt := range earliest {
		scope := answerScope{validator: key.name, key: key.validatorKey, partition: partition}
		f.answers[scope] = append(f.answers[scope], answer{completedAt: reportedAt, batchHeight: key.batchHeight})
	}
}

// checkMonotonicReads checks each read against the answers that completed before it started.
func (a *auditor) checkMonotonicReads(file *historyFile) {
	for scope, reads := range file.answers {
		if scope.run == "" {
			continue
		}
		earlier := slices.Clone(reads)
		unkeyed := file.answers[answerScope{validator: scope.validator, partition: scope.partition}]
		if len(unkeyed) > 0 && len(file.keysByName[scope.validator]) > 1 {
			a.addLimitation(CheckMonotonicReads, StatusPartial, "%s had several keys, so its reads were not compared with payment results that name no key", scope.validator)
			unkeyed = nil
		}
		if file.startCount == 1 {
			earlier = slices.Concat(earlier, unkeyed, file.answers[answerScope{validator: scope.validator, key: scope.key, partition: scope.partition}])
		}
		slices.SortFunc(reads, func(x, y answer) int { return cmp.Compare(x.startedAt, y.startedAt) })
		slices.SortFunc(earlier, func(x, y answer) int { return cmp.Compare(x.completedAt, y.completedAt) })
		var highest answer
		for _, read := range reads {
			for ; len(earlier) > 0 && earlier[0].completedAt < read.startedAt; earlier = earlier[1:] {
				if earlier[0].batchHeight > highest.batchHeight {
					highest = earlier[0]
				}
			}
			if read.batchHeight < highest.batchHeight {
				a.addViolation(CheckMonotonicReads, "%s showed batch %d of partition %d by %d us, and batch %d in a read that started at %d us",
					scope.validator, highest.batchHeight, scope.partition, highest.completedAt, read.batchHeight, read.startedAt)
			}
		}
	}
}
