package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"capline/internal/ledger/replica/internal/wire"
)

// ErrExists is returned by Create if the folder already holds a group.
var ErrExists = errors.New("the group already exists in this folder")

// FirstIndex is the index of the snapshot that Create writes.
const FirstIndex = 1

// Create writes a group's first snapshot. The lineage is a hash of what it holds,
// so members that were created differently refuse each other.
func Create(fs FS, members []wire.Member, initial io.Reader) error {
	return CreateAt(fs, members, initial, wire.Point{})
}

// CreateAt is Create for a group whose log goes on from a point, unless that is zero.
func CreateAt(fs FS, members []wire.Member, initial io.Reader, from wire.Point) error {
	if err := checkMembers(members); err != nil {
		return err
	}
	names, err := fs.List()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, holdsState) {
		return ErrExists
	}
	members = slices.SortedFunc(slices.Values(members), func(a, b wire.Member) int { return int(a.Node) - int(b.Node) })
	start := cmp.Or(from.Position, wire.Position{Term: 1, Index: FirstIndex})
	first := Snapshot{Position: start, Digest: from.Digest, Membership: wire.Membership{Position: start, Voters: members}}
	// The header needs the hash, and initial can be read only once.
	const spoolName = partialPrefix + "initial"
	spool, err := fs.Create(spoolName)
	if err != nil {
		return err
	}
	hash := sha256.New()
	hash.Write(wire.AppendMembership(nil, first.Membership))
	var size int64
	if initial != nil {
		size, err = io.Copy(io.MultiWriter(hash, io.NewOffsetWriter(spool, 0)), initial)
	}
	if err == nil {
		first.Membership.Lineage = binary.LittleEndian.Uint64(hash.Sum(nil)) | 1
		_, err = SaveSnapshot(fs, "first", first, func(w io.Writer) error {
			_, err := io.Copy(w, io.NewSectionReader(spool, 0, size))
			return err
		})
	}
	if err := errors.Join(err, spool.Close(), fs.Remove(spoolName)); err != nil {
		return err
	}
	return MarkRepaired(fs)
}

// HoldsState reports whether Create would find a group in the folder, or cannot look.
func HoldsState(fs FS) bool {
	names, err := fs.List()
	return err != nil || slices.ContainsFunc(names, holdsState)
}

func holdsState(name string) bool {
	one := []string{name}
	return numbers(one, segmentPrefix) != nil || numbers(one, snapshotPrefix) != nil || strings.HasPrefix(name, damagedPrefix)
}

func checkMembers(members []wire.Member) error {
	if len(members) == 0 || len(members) > wire.MaxMembers {
		return fmt.Errorf("a group needs 1 to %d members, not %d", wire.MaxMembers, len(members))
	}
	for i, m := range members {
		if err := m.Check(); err != nil {
			return err
		}
		if wire.Contains(members[:i], m.Node) {
			return fmt.Errorf("node %d is listed twice", m.Node)
		}
	}
	return nil
}
