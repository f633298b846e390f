package kernel

import (
	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

// Confront tells the shard that it once confirmed a machine's number, which the caller has checked. If it Lacks that, it stops.
//
// The comparison is made in the log, since a leader's own state may be out of date. The entry that spent the number was
// committed before this one was written. So it comes first in any log that has lost nothing, and no such log stops.
func (e Entry) Confront(id ident.Machine, enrollment ident.Enrollment, seq uint64) Entry {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(append(e, opConfront), id), enrollment), seq)
}

// Stop passes on the directory's word that another shard was rolled back.
func (e Entry) Stop() Entry { return append(e, opStop) }

// Lacks reports whether the shard has no record that a machine has spent a number. The directory gives a machine's number
// out only once, so the record of another enrollment's machine is no record of this one.
func (k *Kernel) Lacks(id ident.Machine, enrollment ident.Enrollment, seq uint64) bool {
	spent, _ := k.Seq(id)
	return seq > spent || seq > 0 && k.machines[id].enrollment != enrollment
}

// RolledBack reports whether the cluster is proved to have lost what it confirmed.
// The shard then takes every machine for barred, until a restore has ended all its jobs.
func (k *Kernel) RolledBack() bool { return k.rolledBack }
