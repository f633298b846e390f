package core

import (
	"errors"

	"capline/internal/ledger/replica/internal/store"
	"capline/internal/ledger/replica/internal/wire"
)

// Salvaged says how far a folder's log went.
type Salvaged struct {
	// Of two logs, the one with the later Term, and then Index, has all that the other had committed.
	Term, Index uint64
	// Damage says why the folder is known to have held more.
	Damage string
	// Tail has the last entry that is known to be committed, and all after it. So the log holds the mark if that is among them.
	Tail []wire.Point
}

// Salvage loads into machine all that a folder holds, changing nothing on disk. Unless it is to take only what is
// surely committed, it goes past the stored commit index, which lags behind what callers were told.
func Salvage[T any](fs store.FS, machine Machine[T], committed bool) (Salvaged, error) {
	disk, err := store.ReadSound(fs, DefaultLimits.Sizes)
	if err != nil {
		return Salvaged{}, err
	}
	if disk.Snapshot.Index == 0 {
		return Salvaged{}, errors.New("nothing can be salvaged here, as " + disk.Lost + ": try another node's disk")
	}
	a, last := applier[T]{machine: machine}, disk.Log.Last()
	if err := a.restoreFrom(fs, disk.Snapshot); err != nil {
		return Salvaged{}, err
	}
	end := last.Index
	if committed {
		end = disk.Hard.Commit
	}
	for next := disk.Snapshot.Index + 1; next <= end; {
		entries, err := disk.Log.Entries(next, end+1, maxMessageBytes)
		if err != nil {
			return Salvaged{}, err
		}
		a.apply(entries, nil)
		next += uint64(len(entries))
	}
	found := Salvaged{Term: last.Term, Index: last.Index, Damage: disk.Lost}
	for index := max(disk.Snapshot.Index, disk.Hard.Commit); index <= end; index++ {
		term, _ := disk.Log.Term(index)
		found.Tail = append(found.Tail, wire.Point{Position: wire.Position{Term: term, Index: index}, Digest: disk.Log.Digest(index)})
	}
	return found, nil
}
