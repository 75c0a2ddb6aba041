//go:build !unix

package client

// ownUmask hides nothing on a system that has none.
const ownUmask = 0
