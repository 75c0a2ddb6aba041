package datagram

// The envelope of release 064e19d. It goes with the frozen encoding in package codec.
const (
	releasedVersion = 2

	// MaxSize is the largest datagram that UDP carries. That release sends every message as one.
	MaxSize = 65507
)

// headerSizeOf returns the size of a version's header. That release's has only 8 random bytes.
func headerSizeOf(version byte) int {
	if version == releasedVersion {
		return randomStart + 8
	}
	return headerSize
}
