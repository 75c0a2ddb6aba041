//go:build !nvml

package nvml

import "errors"

// Open finds the node's accelerators, and changes nothing about them.
func Open() (Node, error) {
	return nil, errors.New("this splay was built without NVML: use the release archive, or go install -tags nvml ./cmd/splay")
}
