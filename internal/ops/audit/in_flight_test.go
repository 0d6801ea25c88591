package audit

import "testing"

func TestAuditFromStateDetectsSettledPaymentInFlight(t *testing.T) {
	runViolationCases(t, Options{StateOnly: true}, []violationCase{
		{"credited, in the relay's outbox", CheckClientResults, "still in flight from chain 2", func(f *fixture) { f.payments[2].Status = "credited" }},
		{"refunded", CheckClientResults, "still in flight from chain 2", func(f *fixture) { f.payments[2].Status = "refunded" }},
		{"credited, in the payer's outbox", CheckClientResults, "still in flight from chain 0", func(f *fixture) {
			f.bodies[1].Blocks, f.bodies[1].EmittedAcks, f.bodies[2].IncomingAcks, f.reads = nil, nil, nil, nil
		}},
	})
}
