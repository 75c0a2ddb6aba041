// Package e2e holds the tests that run splay as real processes, through its command line.
package e2e
