package intake

import (
	"bytes"
	"slices"
	"strconv"
)

// Exports that were joined with no header between them have no seam but in their numbering: the families count from the
// start again, or the IDs take a new prefix. One export whose families' rows lie apart can be the same bytes.

const (
	// mostSeams bounds what is kept of an input that is in no order.
	mostSeams    = 1 << 12
	shortestGUID = 32
)

// seams are the rows at which another export may start.
type seams struct {
	// restarts are where the families' numbers fall. lowest is the least so far, and last that of the last row with one.
	restarts                  []uint32
	lowest, last              uint64
	hasNumbers, hasRandomName bool
	// partFalls counts the falls that stop short of the lowest.
	partFalls int
	// newStems are where the IDs' prefix changes. stemRecurs tells that one has come back, as among random IDs.
	newStems   []uint32
	stem       []byte
	stems      map[string]bool
	stemRecurs bool
}

// add takes each row of an input with families in turn.
func (s *seams) add(row uint32, r *record) {
	if stem := stemOf(r.id); !s.stemRecurs && (s.stems == nil || !bytes.Equal(stem, s.stem)) {
		if s.stems == nil {
			s.stems = map[string]bool{}
		} else {
			s.newStems = append(s.newStems, row)
		}
		s.stemRecurs = s.stems[string(stem)] || len(stem) == len(r.id) || len(s.stems) == mostSeams
		s.stem, s.stems[string(stem)] = append(s.stem[:0], stem...), true
	}
	name := bytes.TrimSuffix(r.family, []byte(".0"))
	s.hasRandomName = s.hasRandomName || len(name) >= shortestGUID && isGUID.Match(name) && !isNumber(name)
	digits := name[len(bytes.TrimRight(name, "0123456789")):]
	if len(digits) == 0 || len(s.restarts) > mostSeams {
		return
	}
	number, err := strconv.ParseUint(string(digits), 10, 64)
	switch {
	case err != nil:
		return
	case !s.hasNumbers:
		s.lowest = number
	case number < s.last:
		s.restarts = append(s.restarts, row)
		if number > s.lowest {
			s.partFalls++
		}
	}
	s.hasNumbers, s.last, s.lowest = true, number, min(s.lowest, number)
}

// areCounted reports whether the families' names could be a counter's, which words and random names are not.
func (s *seams) areCounted() bool { return s.hasNumbers && !s.hasRandomName }

// likely returns each set of rows that would divide the input into exports.
func (s *seams) likely() (all [][]uint32) {
	if len(s.newStems) > 0 && !s.stemRecurs {
		all = append(all, s.newStems)
	}
	if len(s.restarts) == 1 || len(s.restarts) > 0 && len(s.restarts) <= mostSeams && s.partFalls == 0 {
		all = append(all, s.restarts)
	}
	return all
}

// settleSeamlessFamilies is settleJoinedFamilies within each header or file.
func (s *scanner) settleSeamlessFamilies(byID []uint32) error {
	choice, likely := s.options.JoinedFamilies, s.seams.likely()
	if s.byParent || choice == sharedFamilies || choice == "" && (len(likely) == 0 || !s.seams.areCounted() || s.in.source.isInParts()) {
		return nil
	}
	scattered := s.scatteredFamilies(byID)
	for _, seams := range likely {
		partOf := func(row uint32) int { part, _ := slices.BinarySearch(seams, row+1); return part }
		across := slices.DeleteFunc(slices.Clone(scattered), func(rows []uint32) bool { return partOf(rows[0]) == partOf(rows[len(rows)-1]) })
		if len(across) == 0 {
			continue
		} else if choice == "" {
			return s.askAboutSeam(across[0][len(across[0])-1])
		}
		for _, row := range slices.Concat(across...) {
			s.names.at(row).family += uint64(partOf(row)) << 32 // The lower half tells apart the exports that have headers.
		}
		return nil
	}
	if choice == apartFamilies && len(scattered) > 0 && len(s.exports) < 2 {
		s.ask(wholeInput, "nothing shows where one export ends, which --joined-families apart needs: give each its header, or a file of its own in a folder, or pass --joined-families shared")
	}
	return nil
}

// scatteredFamilies returns those that have another row between two of their own, unless a member's ID is their name.
func (s *scanner) scatteredFamilies(byID []uint32) (scattered [][]uint32) {
	for rows := range runs(s.rowsBy(s.family), s.family) {
		if int(rows[len(rows)-1]-rows[0]) < len(rows) {
			continue
		}
		if named, isID := s.rowOf(byID, s.family(rows[0])); !isID || s.family(named) != s.family(rows[0]) {
			scattered = append(scattered, rows)
		}
	}
	slices.SortFunc(scattered, func(a, b []uint32) int { return int(a[0]) - int(b[0]) })
	return scattered
}

func (s *scanner) askAboutSeam(row uint32) error {
	r, err := s.in.recordOf(s.reader, row)
	if err != nil {
		return err
	} else if !s.familiesMatter() {
		s.in.UnaskedJoin = strconv.Quote(string(r.family[:min(len(r.family), 40)]))
		return nil
	}
	s.ask(r.offset, "the numbering starts again, as where exports were joined, and family %.40q comes back: "+
		"pass --joined-families shared if a name means one family throughout, or --joined-families apart if each export has its own", r.family)
	return nil
}
