package genesis

// LocateRecord returns the name and the size of the generated record that holds the
// byte at offset, which must be below a.RecordBytes.
func (a *Account) LocateRecord(offset uint64) (name []byte, valueBytes int) {
	index := offset / recordValueBytes
	return appendRecordName(nil, index), int(min(recordValueBytes, a.RecordBytes-index*recordValueBytes))
}
