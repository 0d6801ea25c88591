package storage

import "github.com/corvane-pay/cairn/internal/protocol"

// LoadEarlierChanges gives verifier the stored committee changes before its trust root.
func (s *Store) LoadEarlierChanges(verifier *protocol.Verifier) error {
	var changes []*protocol.EpochChange
	err := scanValues(s.engine, []byte{byte(spaceEpochChange)}, func(_ []byte, change *protocol.EpochChange) error {
		if verifier.IsBeforeTrustRoot(change.Certificate.Header.Epoch) {
			changes = append(changes, change)
		}
		return nil
	})
	verifier.RetainEarlierChanges(changes)
	return err
}
