package mempool

import (
	"slices"

	"github.com/corvane-pay/cairn/internal/engine"
	"github.com/corvane-pay/cairn/internal/protocol"
	"github.com/corvane-pay/cairn/internal/protocol/codec"
)

// A voucher is a peer that has checked the signature of a transfer, and names the key with which it did. The next proposer may
// accept that claim in place of its own check. Such a vouched entry can only be proposed: it has no waiters, is never
// forwarded, and is dropped when another member proposes, to which its voucher then sends it.
// See docs/internals/consensus.md#vouchers.

// Claim is what a voucher sends with an operation.
type Claim struct {
	// Key is the one with which it has checked the signature.
	Key   protocol.PublicKey
	Hints protocol.SignatureHints
}

// AppendTo implements codec.Encoder.
func (c *Claim) AppendTo(buffer []byte) []byte {
	return append(append(buffer, c.Key[:]...), c.Hints[:]...)
}

// Decode reads a value written by AppendTo.
func (c *Claim) Decode(reader *codec.Reader) {
	reader.ReadFixed(c.Key[:])
	reader.ReadFixed(c.Hints[:])
}

// VouchedSignatures lists the owner signatures of a proposal that its leader has not checked.
type VouchedSignatures struct {
	Checks []protocol.SignatureCheck
	// Vouchers has the peer that vouched for each of Checks.
	Vouchers []protocol.PublicKey
}

// SetTrustsVouchers tells whether later Checks may omit vouched operations.
func (p *Pool) SetTrustsVouchers(trustsVouchers bool) { p.trustsVouchers = trustsVouchers }

// DistrustVoucher makes p check every later operation of peer, and reports whether it has trusted peer until now.
func (p *Pool) DistrustVoucher(peer protocol.PublicKey) (wasTrusted bool) {
	voucher := p.getSource(peer)
	wasTrusted = !voucher.hasVouchedFalsely
	voucher.hasVouchedFalsely = true
	return wasTrusted
}

// DropVouched removes every operation that p has accepted without a check.
func (p *Pool) DropVouched() {
	if p.vouchedCount == 0 {
		return
	}
	entries := p.queue
	if p.check != nil {
		entries = slices.Concat(entries, p.check.entries)
	}
	for _, held := range entries {
		if held.isVouched && !held.isFinished {
			p.finishEntry(held, Result{})
		}
	}
}

// ListVouched returns those of the owner signatures in selected that no Check has covered. It must directly follow SelectRequests.
func (p *Pool) ListVouched(selected []engine.Request) (vouched VouchedSignatures) {
	if p.vouchedCount == 0 {
		return vouched
	}
	vouched.Checks = make([]protocol.SignatureCheck, 0, len(selected))
	vouched.Vouchers = make([]protocol.PublicKey, 0, len(selected))
	for index := range selected {
		request := &selected[index]
		if found := p.verified[request.Digest]; found != nil && found.isVouched {
			vouched.Checks = append(vouched.Checks, request.NewSignatureCheck())
			vouched.Vouchers = append(vouched.Vouchers, found.source.peer)
		}
	}
	return vouched
}

// canOmitCheck reports whether taken may become a vouched entry.
func (p *Pool) canOmitCheck(taken *entry) bool {
	return taken.hasVoucher && p.trustsVouchers && p.proposer == p.config.Self && len(taken.waiters) == 0 && !taken.source.hasVouchedFalsely
}
