package setup

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"

	"capline/internal/base/safefile"
)

// Ledgers pass on what the small files of their data folders say, and the highest version wins. So one damaged digit
// would spread to all of them. Each such file begins with a checksum of the rest, and one that fails it counts as missing.
// The checksum has no key, since the note of another cluster's folder must be read in order to refuse that folder.

func checksumLine(rest []byte) []byte {
	return fmt.Appendf(nil, "{\"checksum\": \"%x\",", sha256.Sum256(rest))
}

func keep(path string, value any) error {
	text, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	rest := append(text[1:], '\n')
	return safefile.Write(path, append(checksumLine(rest), rest...))
}

// readKept returns what keep wrote, or what an earlier release did, whose formats have no checksum.
func readKept[T any](path, format string) (value T, sound bool) {
	data, err := os.ReadFile(path)
	var header struct{ Format string }
	if err != nil || json.Unmarshal(data, &header) != nil {
		return value, false
	}
	if header.Format == format {
		rest := data[min(len(data), len(checksumLine(nil))):]
		if !bytes.HasPrefix(data, checksumLine(rest)) {
			return value, false
		}
		data = append([]byte("{"), rest...)
	}
	var read T
	if decode(data, format, &read) != nil { // A checksum beside an earlier format is an unknown field.
		return value, false
	}
	return read, true
}

// UpgradeData gives an earlier release's files their checksums, since they may not change for years. The note is written at each start.
func (c LedgerConfig) UpgradeData() (err error) {
	if list := c.AllowedPlacers(); list.Version > 0 {
		err = c.RememberAllowed(list)
	}
	if placers := c.KnownPlacers(); len(placers) > 0 {
		err = errors.Join(err, c.RememberPlacers(placers))
	}
	if taken := c.LastBackup(); taken != 0 {
		err = errors.Join(err, c.RememberBackup(taken))
	}
	return err
}
