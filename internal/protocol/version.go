package protocol

// The protocol versions. A batch follows the rules of the version in the record of the
// epoch that certifies it, so every released version stays executable.
const (
	Version1 = 1
	Version2 = 2
	Version3 = 3
	// Version4 has its own batch body and state, which package v4 defines.
	Version4 = 4
	// Version is the highest protocol version that a node of this build executes, and that of a new network.
	Version = Version4
)

// HasVersion reports whether the rules that version introduced apply in r's epoch.
func (r *EpochRecord) HasVersion(version uint32) bool { return r.ProtocolVersion >= version }
