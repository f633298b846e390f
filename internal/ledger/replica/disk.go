package replica

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

const groupPrefix = "group-"

// ErrExists is returned by Create if the folder already holds the group.
var ErrExists = store.ErrExists

func groupPath(dir string, group GroupID) string {
	return filepath.Join(dir, fmt.Sprint(groupPrefix, group))
}

// Create writes a new group's first state, before the group is opened. Call it on
// every first member, with the same members and the same initial bytes: what a
// machine's Snapshot wrote, or nil to start from the machine given to Open.
//
// Nothing else starts a group. To add one to a running cluster, call Create only
// while a fresh read of another group says that it is being made, and give it work
// only after that has ended. A late Create then leaves merely an old disk.
func Create(dir string, group GroupID, members []Member, initial io.Reader) error {
	return CreateAt(dir, group, members, initial, Point{})
}

// A Point names one entry of a group's log.
type Point = wire.Point

// CreateAt is Create for new members of a group that has a mark, at from. The state must have every entry up to that.
// They share nothing with the old members but the mark, and whichever side moves it first leaves the other behind for good.
func CreateAt(dir string, group GroupID, members []Member, initial io.Reader, from Point) error {
	folder, err := store.MakeDir(groupPath(dir, group))
	if err == nil {
		err = store.CreateAt(folder, members, initial, from)
	}
	if err != nil {
		return fmt.Errorf("create group %d: %w", group, err)
	}
	return nil
}

// Groups lists the groups that have a folder in dir, in order.
func Groups(dir string) ([]GroupID, error) {
	names, err := store.Dir(dir).List()
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	var groups []GroupID
	for _, name := range names {
		digits, ok := strings.CutPrefix(name, groupPrefix)
		if n, err := strconv.ParseUint(digits, 10, 32); ok && err == nil {
			groups = append(groups, GroupID(n))
		}
	}
	slices.Sort(groups)
	return groups, err
}

// InUse reports whether a node is running on dir. A folder that takes no lock, as on a read-only share, has none.
func InUse(dir string) bool {
	lock, err := lockFolder(dir)
	if err == nil {
		_ = lock.Close() // nothing was written
	}
	return errors.Is(err, errLocked)
}
