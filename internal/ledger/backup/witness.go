package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"capline/internal/ledger/mesh"
	"capline/internal/ledger/setup"
	"capline/internal/ledger/witness"
	"capline/internal/proto/layout"
)

// The choice of a witness is in no log, and a config has only the first. So a backup takes it along, for the day on which disks and store are lost.

func (f folder) witnessFile() sealedFile {
	return sealedFile{f.vault, filepath.Join(f.dir, "witness.sealed"), "backup " + f.ID + ", witness"}
}

func (f folder) saveWitness(ctx context.Context, ledgers *mesh.Mesh, health layout.Health) (failures error) {
	latest := health.Witness().Number
	for _, node := range health.Nodes {
		if latest == 0 || node.Witness.Number != latest {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, quorumTimeout)
		choice, err := witness.ChoiceAt(asking, ledgers, node.Addr)
		if cancel(); err == nil {
			return f.witnessFile().save(func(w io.Writer) error { return json.NewEncoder(w).Encode(choice) })
		}
		failures = errors.Join(failures, fmt.Errorf("ledger %d does not say which the witness is: %w", node.ID, err))
	}
	return failures
}

// witness is zero if the cluster had made no choice.
func (f folder) witness() (choice setup.WitnessChoice, _ error) {
	err := f.witnessFile().load(func(text io.Reader) error { return json.NewDecoder(text).Decode(&choice) })
	if errors.Is(err, os.ErrNotExist) {
		return choice, nil
	}
	return choice, err
}
