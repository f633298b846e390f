package directory

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/base/jsonrows"
	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

const snapshotMagic = "CLDIRECT"

var errSnapshot = errors.New("the directory's snapshot is malformed")

// A snapshot is the stored part of a State, at one moment.
type snapshot struct {
	header
	accounts [roleCount][]Account
	machines []Machine
}

// Snapshot captures the state, and returns a function that writes it while later commands are applied.
func (s *State) Snapshot() func(io.Writer) error {
	frozen := snapshot{header: s.header(), machines: slices.Clone(s.machines)}
	frozen.Followers, frozen.Bindings = s.Following(), slices.Clone(s.Bindings)
	frozen.Unsaved, frozen.Quotas = slices.Clone(s.Unsaved), slices.Clone(s.Quotas)
	frozen.Lists, frozen.Results = slices.Clone(s.Lists), slices.Clone(s.Results)
	frozen.Outvoted, frozen.RetiredTags = slices.Clone(s.Outvoted), maps.Clone(s.RetiredTags)
	frozen.MergeTags, frozen.MergeCleared = maps.Clone(s.MergeTags), maps.Clone(s.MergeCleared)
	for role := range roleCount {
		frozen.accounts[role] = slices.Clone(s.accounts[role])
	}
	return frozen.write
}

// appendHeader puts the tables that grow with every job after the rest. Before version 6 they were part of it.
func (s *snapshot) appendHeader(data []byte) ([]byte, error) {
	rest := s.header
	rest.Bindings, rest.Lists = nil, nil
	text, err := json.Marshal(rest)
	if err == nil {
		data, err = jsonrows.Append(codec.AppendBytes(data, text), s.Bindings)
	}
	if err != nil {
		return nil, err
	}
	return jsonrows.Append(data, s.Lists)
}

func (s *snapshot) write(w io.Writer) error {
	data, err := s.appendHeader(append([]byte(snapshotMagic), newestVersion))
	if err != nil {
		return err
	}
	for _, accounts := range s.accounts {
		data = codec.AppendLen(data, len(accounts))
		for _, a := range accounts {
			data = append(codec.AppendBytes(data, []byte(a.Name)), a.Hash[:]...)
			for _, v := range [...]uint64{uint64(a.Standing), a.Made, a.Changed, uint64(a.Presence), a.SinceMs, a.Attended} {
				data = codec.AppendUint(data, v)
			}
			if data = codec.AppendUint(data, a.Reissued); a.Reissued > 0 {
				data = append(data, a.First[:]...)
			}
			data = codec.AppendBytes(codec.AppendUint(codec.AppendUint(data, a.Joined), a.Named), []byte(a.Invited))
			data = codec.AppendBytes(codec.AppendUint(data, a.Tagged), []byte(a.Tags))
			data = codec.AppendLen(data, len(a.Former))
			for _, former := range a.Former {
				data = codec.AppendUint(codec.AppendUint(codec.AppendBytes(data, []byte(former.Tags)), former.From), former.Until)
			}
			data = codec.AppendUint(data, a.Rotations)
		}
	}
	data = codec.AppendLen(data, len(s.machines))
	for _, m := range s.machines {
		data = append(data, m.Key[:]...)
		for _, v := range [...]uint64{uint64(m.Enrollment), uint64(m.Standing), m.Made, m.Changed} {
			data = codec.AppendUint(data, v)
		}
	}
	_, err = w.Write(data)
	return err
}

// Restore replaces the state with what a snapshot wrote. After an error the state is as it was.
func (s *State) Restore(from io.Reader) error {
	data, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	data, ours := bytes.CutPrefix(data, []byte(snapshotMagic))
	if !ours {
		return errors.New("this is not a snapshot of the directory")
	}
	r := codec.NewReader(data)
	version := codec.Uint[uint8](&r)
	if version < 1 || version > newestVersion {
		return fmt.Errorf("the directory's snapshot has version %d, and this program reads up to version %d", version, newestVersion)
	}
	var h header
	if err := json.Unmarshal(r.Bytes(len(data)), &h); err != nil {
		return errSnapshot
	}
	if version >= 6 {
		h.Bindings, h.Lists = jsonrows.Read[Job](&r), jsonrows.Read[List](&r)
	}
	var read State
	read.connect()
	read.setHeader(h)
	for role := range roleCount {
		if role == Placer && version < 6 {
			continue
		}
		read.accounts[role] = readTable(&r, func(r *codec.Reader) Account { return readAccount(r, version) })
	}
	read.machines = readTable(&r, readMachine)
	if r.Done() != nil || !read.consistent() {
		return errSnapshot
	}
	read.index()
	*s = read
	s.connect()
	return nil
}

func readTable[T any](r *codec.Reader, readRow func(*codec.Reader) T) []T {
	var table []T
	for n := r.Len(int(ident.MaxMachine)); n > 0 && r.Err() == nil; n-- {
		table = append(table, readRow(r))
	}
	return table
}

func readAccount(r *codec.Reader, version uint8) Account {
	a := Account{Name: string(r.Bytes(MaxName))}
	r.Fill(a.Hash[:])
	a.Standing, a.Made, a.Changed = codec.Uint[Standing](r), codec.Uint[uint64](r), codec.Uint[uint64](r)
	a.Presence, a.SinceMs, a.Attended = codec.Uint[roster.Presence](r), codec.Uint[uint64](r), codec.Uint[uint64](r)
	if version >= 2 {
		a.Reissued = codec.Uint[uint64](r)
		if a.Reissued > 0 {
			r.Fill(a.First[:])
		}
	}
	if version >= 5 {
		a.Joined, a.Named, a.Invited = codec.Uint[uint64](r), codec.Uint[uint64](r), string(r.Bytes(MaxName))
	}
	if version >= 6 {
		a.Tagged, a.Tags = codec.Uint[uint64](r), job.Tags(r.Bytes(job.MaxTags*MaxName))
	}
	if version >= 7 {
		a.Former = readTable(r, func(r *codec.Reader) FormerTags {
			return FormerTags{job.Tags(r.Bytes(job.MaxTags * MaxName)), codec.Uint[uint64](r), codec.Uint[uint64](r)}
		})
	}
	if version >= 10 {
		a.Rotations = codec.Uint[uint32](r)
	}
	if a.Standing > Revoked || a.Presence > roster.Reachable {
		r.Fail()
	}
	return a
}

func readMachine(r *codec.Reader) Machine {
	var m Machine
	r.Fill(m.Key[:])
	m.Enrollment, m.Standing = codec.Uint[ident.Enrollment](r), codec.Uint[Standing](r)
	m.Made, m.Changed = codec.Uint[uint64](r), codec.Uint[uint64](r)
	if m.Standing >= standingCount {
		r.Fail()
	}
	return m
}

// consistent reports whether every number in the state refers to something in it.
func (s *State) consistent() bool {
	unknown := func(e ident.Enrollment) bool { return s.account(Owner, uint32(e)) == nil }
	malformed := func(merge roster.Merge) bool { return len(merge) < 2 || slices.ContainsFunc(merge, unknown) }
	return (s.Placement.Groups == nil || s.Placement.Validate() == nil) &&
		!slices.ContainsFunc(s.machines, func(m Machine) bool { return !m.Vacant() && unknown(m.Enrollment) }) &&
		s.RetoldFor >= 0 && s.RetoldFor <= len(s.MergeLog) &&
		!slices.ContainsFunc(s.Retold, malformed) && !slices.ContainsFunc(s.MergeLog, func(m MergeRecord) bool { return malformed(m.Enrollments) }) &&
		!slices.ContainsFunc(s.Lists, func(l List) bool { return s.account(Customer, l.Customer) == nil }) &&
		len(s.Quotas) <= 1+len(s.accounts[Customer]) &&
		!slices.ContainsFunc(slices.Concat(s.Bindings, s.Unsaved), func(j Job) bool {
			return s.account(Customer, j.Customer) == nil || j.Place > Deleted || (j.Place == Archived) != (j.Archive != nil)
		})
}

// index builds the derived part of the state.
func (s *State) index() {
	s.indexAccounts()
	s.byTag = map[string]*holders{}
	for i := range s.accounts[Owner] {
		s.indexTags(ident.Enrollment(i+1), s.accounts[Owner][i].Tags)
	}
	s.byKey = make(map[machineKey]ident.Machine, len(s.machines))
	for i, machine := range s.machines {
		if machine.Vacant() {
			continue
		}
		s.byKey[machineKey{machine.Enrollment, machine.Key}] = ident.Machine(i + 1)
		s.account(Owner, uint32(machine.Enrollment)).Machines++
	}
	for _, record := range s.MergeLog {
		s.owners.Merge(record.Enrollments)
	}
	s.indexJobs()
	s.indexLists()
	s.forgetTouches()
}
