// Package version reports which build of Cairn is running. It imports only the
// standard library.
package version

import "runtime/debug"

// development is the version of this source until it is released. A build without
// version control information, as from an archive or with -buildvcs=false, has no other.
const development = "v0.4.0-dev"

// release is set by the linker in release builds.
var release string

// Get returns the release name or, in other builds, the version and commit that the Go toolchain recorded.
func Get() string {
	if release != "" {
		return release
	}
	build, _ := debug.ReadBuildInfo()
	return describeBuild(build)
}

// describeBuild accepts a nil build. The toolchain's version is a tag, or ends with the commit.
func describeBuild(build *debug.BuildInfo) string {
	if build == nil || build.Main.Version == "" || build.Main.Version == "(devel)" {
		return development
	}
	return build.Main.Version
}
