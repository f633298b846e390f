package replica

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"capline/internal/base/blob"
	"capline/internal/base/must"
	"capline/internal/ledger/replica/internal/core"
	"capline/internal/ledger/replica/internal/wire"
)

const (
	markFormat  = 1
	markTimeout = 3 * time.Second
)

var errStoreHangs = core.ErrMarkSlow

// Marks says where a host's groups keep their marks. All hosts of a group must agree on it.
type Marks struct {
	Store blob.Store
	// Name is a key that no other cluster uses, nor this one after a restore.
	Name string
	// Key authenticates the marks.
	Key [32]byte
}

// markCell is one group's core.MarkStore.
type markCell struct {
	Marks
	host *Host
	// key holds the mark. receipt is a blob that is written once the mark exists. It lies in another folder, so that
	// a lost mark cannot pass for one that was never made, even with disks that are too old to know.
	key, receipt string
	receipted    bool
	// checked tells that this host's number had not moved after the mark got this fence.
	checked bool
	fence   uint64
	// calling is set while a call to the store has not returned.
	calling atomic.Bool
}

// Marks returns where the host's groups keep their marks.
func (h *Host) Marks() Marks { return h.config.Marks }

func (h *Host) markCell(group GroupID) *markCell {
	cell := h.config.Marks.cell(group)
	cell.host = h
	return cell
}

const receiptFolder, receiptName = "clusters/", "/marked-"

func (m Marks) cell(group GroupID) *markCell {
	return &markCell{Marks: m, key: fmt.Sprintf("marks/%s/%d", m.Name, group), receipt: fmt.Sprint(receiptFolder, m.Name, receiptName, group)}
}

// KeyOf returns where a group's mark is in the store.
func (m Marks) KeyOf(group GroupID) string { return m.cell(group).key }

type storedMark struct {
	mark    wire.Mark
	version blob.Version
	err     error
}

// call bounds the wait for the store. A hung mount ignores contexts, so the work is left behind, and none is added to it.
func (c *markCell) call(work func(context.Context) storedMark) storedMark {
	if c.calling.Swap(true) {
		return storedMark{err: errStoreHangs}
	}
	ctx, cancel := context.WithTimeout(c.host.ctx, markTimeout)
	defer cancel()
	done := make(chan storedMark, 1)
	c.host.storeCalls.Go(func() {
		stored := work(ctx)
		c.calling.Store(false)
		done <- stored
	})
	select {
	case stored := <-done:
		if stored.err == nil || ctx.Err() == nil {
			return stored
		}
	case <-ctx.Done():
	}
	return storedMark{err: errStoreHangs}
}

// awaitStoreCalls lets the writes that were left behind end before the host does. A hung mount must not keep it from closing.
func (h *Host) awaitStoreCalls() {
	ended := make(chan struct{})
	go func() {
		h.storeCalls.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(markTimeout):
	}
}

func (c *markCell) Load() (wire.Mark, string, error) {
	stored := c.call(func(ctx context.Context) (s storedMark) {
		if s.mark, s.version, s.err = c.load(ctx); s.err == nil {
			s.err = c.host.storeSuits(ctx)
		}
		return s
	})
	if stored.err == nil {
		stored.err = c.checkUnmoved(stored.mark.Fence)
	}
	return stored.mark, string(stored.version), stored.err
}

// Point returns the last entry that a group has committed, which is zero if it has no mark.
func (m Marks) Point(ctx context.Context, group GroupID) (Point, error) {
	mark, _, err := m.cell(group).peek(ctx)
	return Point{Position: mark.Position, Digest: mark.Digest}, err
}

// peek reads a mark for a caller that is no replica. Its version is zero if there is none.
func (c *markCell) peek(ctx context.Context) (wire.Mark, blob.Version, error) {
	value, version, err := c.Store.Load(ctx, c.key)
	if errors.Is(err, blob.ErrNotFound) {
		return wire.Mark{}, "", nil
	}
	mark, unusable := c.decode(value)
	return mark, version, cmp.Or(err, unusable)
}

func (c *markCell) load(ctx context.Context) (mark wire.Mark, version blob.Version, err error) {
	value, version, err := c.Store.Load(ctx, c.key)
	if errors.Is(err, blob.ErrNotFound) {
		if _, err := c.Store.Stat(ctx, c.receipt); errors.Is(err, blob.ErrNotFound) {
			return mark, "", nil
		} else if err != nil {
			return mark, "", err
		}
		// Both may have been written since the first look.
		if value, version, err = c.Store.Load(ctx, c.key); errors.Is(err, blob.ErrNotFound) {
			return mark, "", core.ErrMarkLost
		}
	}
	if err != nil {
		return mark, "", err
	}
	if mark, err = c.decode(value); errors.Is(err, ErrRetired) {
		c.host.failFor(err)
	}
	if err != nil {
		return wire.Mark{}, "", err
	}
	return mark, version, c.writeReceipt(ctx)
}

func (c *markCell) decode(value []byte) (mark wire.Mark, err error) {
	if hmac.Equal(value, c.tombstone()) {
		return mark, ErrRetired
	}
	if len(value) > 0 {
		_, err = binary.Decode(value[1:], binary.BigEndian, &mark)
	}
	if err != nil || !hmac.Equal(value, c.encode(mark)) {
		return wire.Mark{}, core.ErrMarkLost
	}
	return mark, nil
}

func (c *markCell) Swap(version string, next wire.Mark) (string, error) {
	stored := c.call(func(ctx context.Context) (s storedMark) {
		if s.version, s.err = c.Store.Swap(blob.Impatient(ctx), c.key, blob.Version(version), c.encode(next)); s.err == nil {
			s.err = c.writeReceipt(ctx)
		} else if errors.Is(s.err, blob.ErrChanged) {
			s.err = core.ErrMarkMoved
		} else if errors.Is(s.err, blob.ErrUnsuitable) {
			c.host.judgeStore(s.err)
		}
		return s
	})
	if stored.err == nil {
		stored.err = c.checkUnmoved(next.Fence)
	}
	return string(stored.version), stored.err
}

// encode makes later marks sort after earlier ones.
func (c *markCell) encode(mark wire.Mark) []byte {
	return c.sign(must.Get(binary.Append([]byte{markFormat}, binary.BigEndian, mark)))
}

func (c *markCell) sign(value []byte) []byte {
	mac := hmac.New(sha256.New, c.Key[:])
	mac.Write(value)
	mac.Write([]byte(c.key))
	return mac.Sum(value)
}

func (c *markCell) writeReceipt(ctx context.Context) error {
	if c.receipted {
		return nil
	}
	_, err := c.Store.Stat(ctx, c.receipt)
	if errors.Is(err, blob.ErrNotFound) {
		text := "There is a mark at " + c.key + ".\n"
		err = c.Store.Put(ctx, c.receipt, strings.NewReader(text), int64(len(text)))
	}
	c.receipted = err == nil
	return err
}
