package nvml

import (
	"encoding/json"
	"path/filepath"
	"slices"

	"splay/internal/base/durable"
)

// proofFile, in an agent's directory, says that ballast was seen to work on the node.
const proofFile = "ballast.json"

type proof struct {
	Way   Ballast  `json:"way"`
	UUIDs []string `json:"uuids"`
}

// RecordBallast records that a way of ballast works on these very cards, or with "" that none does.
func (s *Survey) RecordBallast(dir string, way Ballast) error {
	data, err := json.Marshal(proof{way, s.UUIDs()})
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, proofFile), data, 0o600)
}

// ProvenBallast returns the way that is on record for every card that answers, or "".
func (s *Survey) ProvenBallast(dir string) (Ballast, error) {
	p, err := readProof(dir)
	if err != nil {
		return "", err
	}
	untried := func(uuid string) bool { return uuid != "" && !slices.Contains(p.UUIDs, uuid) }
	if p.Way != PowerFloor && p.Way != Filler || slices.ContainsFunc(s.UUIDs(), untried) {
		return "", nil
	}
	return p.Way, nil
}

// readProof returns the zero proof if there is none.
func readProof(dir string) (p proof, _ error) {
	if err := durable.ReadObject(filepath.Join(dir, proofFile), &p); err != nil {
		return proof{}, err
	}
	return p, nil
}

// useLastingBallast has SetLeast reach the power floor, if a guard may have set one. A filler
// kernel ends with its guard, but a power floor stays in the hardware. It waits for no card.
func useLastingBallast(node Node, dir string) {
	if p, _ := readProof(dir); p.Way == PowerFloor { // no guard burns by a proof that it cannot read
		node.UseBallast(p.Way)
	}
}
