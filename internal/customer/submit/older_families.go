package submit

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/zeebo/xxh3"

	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
	"capline/internal/proto/ident"
)

// An earlier release's list has no record of its rows, and its folder may be another profile's. What that list does have
// may show that a family is whole. Wherever else the family may be that job's, the customer is asked.

type olderList struct {
	sent.List
	// rows has a bit for each of the input's that has its row in the job, and shared counts those.
	rows   *big.Int
	shared int
}

func (l olderList) hasRow(row uint32) bool { return l.rows.Bit(int(row)) == 1 }

// noteListed takes each match of the survey.
func (s *submission) noteListed(m *sent.Match) {
	if m.Matter > 0 || m.Unread > 0 || m.Known+m.Families == 0 {
		return
	}
	l := olderList{List: m.List, rows: new(big.Int)}
	for row, like := range slices.Backward(m.Likeness) {
		if like >= sent.Kept {
			l.rows.SetBit(l.rows, row, 1)
			l.shared++
		}
	}
	s.older = append(s.older, l)
}

// olderOfMatter returns the jobs whose rows this one may put out of date: the input has most of them, or runs some again.
func (s *submission) olderOfMatter(fates []sent.Fate) (jobs []ident.Job) {
	for _, l := range s.older {
		isOwn := s.hasMostOf(l)
		for row := uint32(0); row < uint32(len(fates)) && !isOwn && s.Matter == ""; row++ {
			isOwn = l.hasRow(row) && (fates[row] == sent.Keep || s.arranged.beside[row])
		}
		if isOwn && s.mayJoin(l) {
			jobs = append(jobs, l.Job)
		}
	}
	return jobs
}

func (s *submission) mayJoin(l olderList) bool {
	return !slices.Contains(s.standing.said.Other, l.Job) && s.standing.foreign[l.Job] == ""
}

// hasMostOf reports whether the input has most of a job's documents, and may be of its matter.
func (s *submission) hasMostOf(l olderList) bool {
	return l.shared > 0 && 2*l.shared >= l.Documents+l.Kept && s.mayJoin(l)
}

// sumOfIDs is the digest that lists of version 5 have of a family's members.
func (s *submission) sumOfIDs(rows []uint32) (sum uint64) {
	for _, row := range rows {
		sum += s.scanned.Digest(row).ID
	}
	return sum
}

// neverRunWhole returns those of some families that no older job had. Where nothing tells, it notes a question for the customer.
func (s *submission) neverRunWhole(families [][]uint32) ([][]uint32, error) {
	for _, l := range s.older {
		if len(families) == 0 || l.shared == 0 {
			continue
		}
		had, isSure, err := s.hadFamilies(l, families)
		if err != nil {
			return nil, err
		}
		if !isSure && slices.Contains(had, true) && !slices.Contains(s.standing.said.Same, l.Job) {
			s.standing.regrouped = MayBeRegrouped{l.Job}
		}
		families = slices.DeleteFunc(families, func([]uint32) (isWhole bool) {
			isWhole, had = had[0], had[1:]
			return isWhole
		})
	}
	return families, nil
}

// hadFamilies reports of each whether a job may have had it. That is sure if its list names its families, or its documents still give its Kinship.
func (s *submission) hadFamilies(l olderList, families [][]uint32) (had []bool, isSure bool, err error) {
	if l.KnowsFamilies() && l.Request != (ident.Hash{}) {
		sums := make([]uint64, len(families))
		for i, rows := range families {
			sums[i] = s.sumOfIDs(rows)
		}
		had, err = l.HasFamilies(sums)
		return had, true, err
	}
	isSure = l.Kinship == s.scanned.KinshipAmong(l.hasRow)
	for _, rows := range families {
		if isSure {
			had = append(had, !slices.ContainsFunc(rows, func(row uint32) bool { return !l.hasRow(row) }))
		} else { // It may have run its members beside those that had rows already.
			had = append(had, slices.ContainsFunc(rows, l.hasRow))
		}
	}
	return had, isSure, nil
}

// facts reports whether a list of version 5 has a digest.
type facts func(digest uint64) bool

const anySize = -1

func (had facts) about(kind byte, subject uint64, texts int) bool {
	return had(xxh3.Hash(binary.AppendVarint(binary.BigEndian.AppendUint64([]byte{kind}, subject), int64(texts))))
}

// hasID is true of each document of an input with families.
func (had facts) hasID(id uint64) bool { return had.about(0, id, anySize) }

// hasFamily takes how many different texts it had, or anySize.
func (had facts) hasFamily(name uint64, texts int) bool { return had.about(1, name, texts) }

// checkOlderFamilies adds to the refusals what the lists of version 5 show.
func (s *submission) checkOlderFamilies(ctx context.Context, h *History, fates []sent.Fate, parted *Parted, asked *MayBeParted) error {
	st := s.standing
	for _, l := range s.older {
		if l.Families == 0 || !st.own.NeedsFamilies() || slices.Contains(st.said.Other, l.Job) {
			continue
		}
		doubted, short, err := s.mayBeParted(l, h, fates)
		switch isSame := slices.Contains(st.said.Same, l.Job); {
		case cmp.Or(err, ctx.Err()) != nil:
			return cmp.Or(err, ctx.Err())
		case len(doubted) > 0 && !isSame:
			asked.add(l.Job, doubted[0])
			asked.Older = true
		case len(short) > 0:
			parted.Jobs, parted.Absent = append(parted.Jobs, l.Job), parted.Absent+len(short)
			for _, row := range short {
				parted.add(row)
			}
		}
	}
	return nil
}

// mayBeParted returns the first row of each family that is to run, that a job may have had, and that is not known to be whole.
// short has those that surely are not, if they are that job's.
func (s *submission) mayBeParted(l olderList, h *History, fates []sent.Fate) (doubted, short []uint32, _ error) {
	listed, err := l.FamilyFacts()
	if err != nil {
		return nil, nil, err
	}
	had, in, kept := facts(listed), s.scanned, h.withheld[l.Job]
	isMember, isCopy, read := setOfRows(kept.members), setOfRows(kept.copies), in.KinReader()
	isOrphan, err := s.orphansOf(had)
	if err != nil {
		return nil, nil, err
	}
	for family := range in.CountFamilies() {
		rows := in.Members(family)
		if !runsAny(rows, fates) {
			continue
		}
		names, err := had.familiesAmong(rows, read)
		if err != nil {
			return nil, nil, err
		}
		earlier := rowsWhere(rows, func(row uint32) bool { return had.hasID(in.Digest(row).ID) })
		copies := rowsWhere(rows, func(row uint32) bool { return isCopy[row] })
		isKept := len(copies) > intake.DefaultDocsPerGroup || slices.ContainsFunc(rows, func(row uint32) bool { return isMember[row] })
		isTouched, isWhole := len(names) > 0 || isKept && !kept.isOfKnown, had(s.sumOfIDs(earlier))
		if !isOrphan[rows[0]] && (!isTouched || isWhole) {
			continue
		}
		doubted = append(doubted, rows[0])
		known := len(rowsWhere(rows, func(row uint32) bool { return h.Likeness[row] != sent.New || had.hasID(in.Digest(row).ID) }))
		if known == 0 || slices.ContainsFunc(names, func(name uint64) bool { return !had.hasAtMost(name, known) }) {
			short = append(short, rows[0])
		}
	}
	return doubted, short, nil
}

func rowsWhere(rows []uint32, is func(row uint32) bool) []uint32 {
	return slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool { return !is(row) })
}

// familiesAmong returns the names of the job's families that some rows name or head.
func (had facts) familiesAmong(rows []uint32, read func(uint32) (intake.Kin, error)) (names []uint64, _ error) {
	for _, row := range rows {
		kin, err := read(row)
		if err != nil {
			return nil, err
		}
		if kin.Family != 0 && had.hasFamily(kin.Family, anySize) {
			names = append(names, kin.Family)
		}
		if (kin.Family == 0 || kin.IsParent) && had.hasFamily(kin.Name, anySize) {
			names = append(names, kin.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

func (had facts) hasAtMost(name uint64, texts int) bool {
	for ; texts >= 0; texts-- {
		if had.hasFamily(name, texts) {
			return true
		}
	}
	return false
}

// orphansOf returns the first row of each family that is named for a document which the job had, and which is not in it.
func (s *submission) orphansOf(had facts) (map[uint32]bool, error) {
	orphans, in := map[uint32]bool{}, s.scanned
	if in.NamesByKey() {
		return nil, nil
	}
	namesParents := in.NamesParents()
	return orphans, in.NamedFamilies(func(name []byte, rows []uint32) error {
		parent, mayCount := intake.DigestOfID(name), !namesParents && len(bytes.Trim(name, "0123456789.")) == 0
		if !mayCount && had.hasID(parent) && !slices.ContainsFunc(rows, func(row uint32) bool { return in.Digest(row).ID == parent }) {
			orphans[rows[0]] = true
		}
		return nil
	})
}

func setOfRows(rows []uint32) map[uint32]bool {
	set := make(map[uint32]bool, len(rows))
	for _, row := range rows {
		set[row] = true
	}
	return set
}
