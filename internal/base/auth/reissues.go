package auth

import "encoding/binary"

// SealReissues returns the controllers' signature on how many reissues one membership of one founding counts.
func (c *Cluster) SealReissues(founding, version, reissues uint64) uint64 {
	subject := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, founding), version)
	return binary.BigEndian.Uint64(c.derive("reissues", binary.BigEndian.AppendUint64(subject, reissues)))
}

// SealedReissues reports whether either key gave a seal: see [Cluster.SealReissues].
func (c *Cluster) SealedReissues(founding, version, reissues, seal uint64) bool {
	return c.SealReissues(founding, version, reissues) == seal || c.other != nil && c.other.SealReissues(founding, version, reissues) == seal
}
