//go:build !unix

package remote

// ownUmask hides nothing on a system that has none.
const ownUmask = 0
