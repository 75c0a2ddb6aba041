// Package version says which build of splay this is.
package version

import "runtime/debug"

// Number is the release that this source is, or is to become. CHANGELOG.md has a section for each.
const Number = "0.7.0"

// release is set by the linker in a build of packaging/release.
var release string

// String returns the release. A build from a checkout gives the coming release and the commit, as in 0.7.0-dev.1a2b3c4d.
func String() string {
	if release != "" {
		return release
	}
	const shortHash = 8
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return Number + "-dev." + setting.Value[:min(shortHash, len(setting.Value))]
			}
		}
	}
	return Number + "-dev"
}
