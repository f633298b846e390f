package custody

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
)

// SealJSON encrypts a small value for the blob store, bound to its label.
func (v *Vault) SealJSON(value any, label string) ([]byte, error) {
	var sealed bytes.Buffer
	w := v.SealArchive(&sealed, label)
	err := errors.Join(json.NewEncoder(w).Encode(value), w.Close())
	return sealed.Bytes(), err
}

// OpenJSON reverses SealJSON.
func (v *Vault) OpenJSON(sealed io.Reader, label string, into any) error {
	plain, err := v.OpenArchive(sealed, label)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(plain)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}
