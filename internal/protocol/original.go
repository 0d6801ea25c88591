package protocol

// Readers of history use Block and Body for every protocol version. From Version4 on, those are derived from the
// certified format, which they retain as their Original. Package formats decodes all versions.

// OriginalBlock is a block in a format from Version4 on.
type OriginalBlock interface {
	AppendTo(buffer []byte) []byte
	ComputeHash() Hash
}

// OriginalBody is a body in a format from Version4 on.
type OriginalBody interface {
	// ListPayments resets list to the leaves of Header.PaymentsRoot for a header with the given Nonce.
	ListPayments(list *PaymentList, nonce Salt)
	// ListSources returns the messages that the batch takes from streams, also those that it parks, and its acks.
	ListSources(parameters *Parameters) (arrivals []Message, acks []StreamAck)
}
