// Package version reports which build of Cairn is running. It imports only the
// standard library.
package version

import "runtime/debug"

// release is set by the linker in release builds.
var release string

// Get returns the release name or, in other builds, the module version that the
// Go toolchain recorded.
func Get() string {
	if release != "" {
		return release
	}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
}
