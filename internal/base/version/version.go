// Package version says which build of splay this is.
package version

import (
	"cmp"
	"runtime/debug"
)

// release is set by the linker in a release build.
var release string

// String returns the release, or else what the go command recorded of the checkout.
func String() string {
	info, ok := debug.ReadBuildInfo()
	if !ok {
		return cmp.Or(release, "(devel)")
	}
	return cmp.Or(release, info.Main.Version, "(devel)")
}
