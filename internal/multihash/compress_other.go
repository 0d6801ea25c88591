//go:build !amd64

package multihash

var canInterleave, canUseVectors = false, false

func compressPair(_, _ *state, _, _ *byte, _ int) { panic("compressPair needs the x86 SHA extensions") }

func hashVector(*[32]byte, *[]byte, *[vectorLanes]int) { panic("hashVector needs AVX-512") }
