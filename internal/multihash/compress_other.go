//go:build !amd64

package multihash

const canInterleave = false

func compressPair(_, _ *state, _, _ *byte, _ int) { panic("compressPair needs the x86 SHA extensions") }
