package nvml

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"splay/internal/bounded"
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
	return os.WriteFile(filepath.Join(dir, proofFile), data, 0o600)
}

// ProvenBallast returns the way that is on record for every card that answers, or "".
func (s *Survey) ProvenBallast(dir string) (Ballast, error) {
	path := filepath.Join(dir, proofFile)
	data, err := bounded.ReadFile(path, bounded.Small)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	var p proof
	if err := json.Unmarshal(data, &p); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	untried := func(uuid string) bool { return uuid != "" && !slices.Contains(p.UUIDs, uuid) }
	if p.Way != PowerFloor && p.Way != Filler || slices.ContainsFunc(s.UUIDs(), untried) {
		return "", nil
	}
	return p.Way, nil
}
