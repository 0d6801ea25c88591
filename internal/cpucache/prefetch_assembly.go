//go:build amd64 || arm64

package cpucache

import "unsafe"

// prefetchRange issues a prefetch instruction for each line of the range. Go has no intrinsic for it.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, size uintptr)
