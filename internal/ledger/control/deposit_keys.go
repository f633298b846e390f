package control

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"path"
	"slices"
	"strconv"

	"capline/internal/base/blob"
	"capline/internal/base/together"
	"capline/internal/ledger/escrow"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// A customer's deposit keys are numbered blobs that are never replaced, so one write replaces a key, and the store orders two that race.
// Each has the key's name, the earlier keys as the customer sealed them, and a checksum.

func (s shelf) depositKeys() string { return string(s) + "deposit-keys/" }

// maxEarlierKeysBytes has room for all of a customer's keys.
const maxEarlierKeysBytes = api.MaxDepositKeys*len(api.Secret{}) + sealingBytes

func (c *caller) depositKey(ctx context.Context, _ api.None) (key api.DepositKey, _ error) {
	var listKey ident.Hash
	err := together.Do(
		func() (err error) { key, err = c.presentDepositKey(ctx); return err },
		func() (err error) { listKey, _, err = c.listKey(ctx); return err },
	)
	key.ListKey = listKey
	return key, err
}

func (c *caller) presentDepositKey(ctx context.Context) (api.DepositKey, error) {
	key, folder := api.DepositKey{Account: c.accountOf(c.directory, c.id)}, c.shelf().depositKeys()
	for info, err := range c.Blobs.List(ctx, folder) {
		if err != nil {
			return key, fmt.Errorf("the blob store does not list the keys to your deposits: %w", err)
		}
		key.Number = max(key.Number, numberOfKey(info.Key))
	}
	if key.Number == 0 {
		return key, nil
	}
	name := fmt.Sprint(folder, key.Number)
	stored, err := c.readShelved(ctx, name)
	if err != nil {
		return key, err
	}
	if body := stored[:max(0, len(stored)-crc32.Size)]; len(body) >= len(key.Name) && bytes.Equal(stored, withChecksum(body)) {
		key.Earlier = body[copy(key.Name[:], body):]
	} else if c.Escrow.Doubt(ctx, name) {
		return key, api.Errorf(api.Unavailable, "the blob store has damaged the name of the key to your deposits, which is being written again")
	}
	return key, nil
}

func withChecksum(data []byte) []byte {
	return binary.BigEndian.AppendUint32(slices.Clip(data), crc32.ChecksumIEEE(data))
}

// numberOfKey is zero for a key that does not end in a number.
func numberOfKey(key string) uint32 {
	number, _ := strconv.ParseUint(path.Base(key), 10, 31)
	return uint32(number)
}

func (c *caller) setDepositKey(ctx context.Context, offered api.DepositKey) (api.DepositKey, error) {
	if offered.Name == (ident.Hash{}) || offered.Number > api.MaxDepositKeys || len(offered.Earlier) > maxEarlierKeysBytes {
		return api.DepositKey{}, api.Errorf(api.Invalid, "a deposit key needs a name, and a customer can have had %d", api.MaxDepositKeys)
	}
	present, err := c.depositKey(ctx, api.None{})
	if err != nil || offered.Number != present.Number+1 {
		return present, err
	}
	if _, err := c.createShelved(ctx, fmt.Sprint(c.shelf().depositKeys(), offered.Number), withChecksum(slices.Concat(offered.Name[:], offered.Earlier))); err != nil {
		return present, err
	}
	return c.depositKey(ctx, api.None{})
}

// checkDepositKey refuses whoever lacks the present key: a token that was reissued, or a login from before the key was made or replaced.
func (c *caller) checkDepositKey(ctx context.Context, proof ident.Hash) error {
	present, err := c.presentDepositKey(ctx)
	if err == nil && present.Name != api.DepositKeyName(proof) {
		return api.Errorf(api.Refused, "this login lacks the present key to the jobs that are deposited in the cluster: ask for the login that `capline login --share` prints")
	}
	return err
}

// createShelved reports whether the key was free.
func (c *caller) createShelved(ctx context.Context, key string, data []byte) (bool, error) {
	err := c.Blobs.Create(ctx, key, data)
	if err != nil && !errors.Is(err, blob.ErrExists) {
		return false, fmt.Errorf("the blob store does not take the deposit: %w", err)
	}
	return err == nil, nil
}

func (c *caller) readShelved(ctx context.Context, key string) ([]byte, error) {
	stored, err := c.Blobs.Get(ctx, key)
	if escrow.IsLost(err) {
		return nil, api.Errorf(api.Damaged, "the blob store has lost %s", key)
	} else if err != nil {
		return nil, err
	}
	defer func() { _ = stored.Close() }()
	return io.ReadAll(io.LimitReader(stored, api.DepositPieceBytes))
}
