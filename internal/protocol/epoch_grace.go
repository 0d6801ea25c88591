package protocol

// IsEpochAccepted reports whether a certificate of epoch still has authority in
// the batch with header current. In a batch that switches epoch, EpochStart
// already refers to the next epoch, so it must not renew an earlier epoch's grace.
func (p *Parameters) IsEpochAccepted(epoch Epoch, current *Header) bool {
	return epoch >= current.Epoch || epoch+1 == current.NextEpoch() && current.Timestamp <= current.EpochStart.Add(p.EpochGrace)
}
