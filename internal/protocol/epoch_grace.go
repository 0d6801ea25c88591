package protocol

// IsEpochAccepted reports whether a certificate of epoch still has authority in
// the batch with header current. In a batch that switches epoch, EpochStart
// already refers to the next epoch, so it must not renew an earlier epoch's grace.
func (p *Parameters) IsEpochAccepted(epoch Epoch, current *Header) bool {
	return epoch >= current.Epoch || epoch+1 == current.NextEpoch() && current.Timestamp <= current.EpochStart.Add(p.EpochGrace)
}

// RefutesEarlierEpoch reports whether other, of the same partition, is of an earlier epoch than h and cannot be its ancestor.
func (h *Header) RefutesEarlierEpoch(other *Header) bool {
	return other.Height > 0 && other.Epoch < h.Epoch &&
		(other.Height >= h.Height || other.Timestamp > h.EpochStart || other.Height+1 == h.Height && other.ComputeHash() != h.Parent)
}
