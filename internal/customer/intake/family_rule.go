package intake

import (
	"fmt"
	"slices"
	"sort"
)

// Families come from a flag or a documented heading, and from nothing else. Families and ratings can be the same bytes, so
// no cell of any other column is looked at, except to see that it is filled. See journal/reading-by-rule.md.

// mostUnread bounds the columns that are named, since JSON Lines may have new keys on every line.
const mostUnread = 30

// The values of Options.JoinedFamilies.
const (
	sharedFamilies = "shared"
	apartFamilies  = "apart"
)

// exportRows are those from one header to the next, or those of one file of JSON Lines.
type exportRows struct {
	firstRow uint32
	shard    *shard
	*exportColumns
}

// exportColumns is shared by the exports that repeat one header.
type exportColumns struct {
	header *header
	// unread are the columns that have a value and no role.
	unread []string
	// hasFamilyColumn tells that there is one, and ties that it puts some row with another.
	hasFamilyColumn, ties bool
}

// noteColumns takes each record in turn, before it is admitted.
func (s *scanner) noteColumns(r *record, followsHeader bool) {
	shard := s.in.source.shardAt(r.offset)
	if last := len(s.exports) - 1; last < 0 || s.exports[last].header != r.section {
		s.exports = append(s.exports, exportRows{s.in.Rows(), shard, &exportColumns{header: r.section}})
	} else if followsHeader || shard != s.exports[last].shard && shard.rows == manyRows {
		s.exports = append(s.exports, exportRows{s.in.Rows(), shard, s.exports[last].exportColumns})
	}
	e := s.exports[len(s.exports)-1]
	e.unread, e.hasFamilyColumn = withNames(e.unread, r.unread), e.hasFamilyColumn || r.hasFamilyColumn
}

func withNames(all, more []string) []string {
	for _, name := range more {
		if len(all) < mostUnread && !slices.Contains(all, name) {
			all = append(all, name)
		}
	}
	return all
}

func (s *scanner) exportOf(row uint32) int {
	return sort.Search(len(s.exports), func(i int) bool { return s.exports[i].firstRow > row }) - 1
}

// familiesMatter holds for any DAT file: it comes from a review platform, whose users count on families whatever the function.
func (s *scanner) familiesMatter() bool {
	return !s.options.Each || s.in.source.table != nil && s.in.source.table.isDAT()
}

// askForFamilies asks wherever an unread column could hold families that matter. If they do not matter to this
// function, it notes that it has not asked.
func (s *scanner) askForFamilies() {
	if s.options.NoFamilies {
		return
	}
	for family := range s.in.families.ends {
		if rows := s.in.families.rowsOf(family); len(rows) > 1 {
			for _, row := range rows {
				s.exports[s.exportOf(row)].ties = true
			}
		}
	}
	matter := s.familiesMatter()
	for _, e := range s.exports {
		named := s.options.FamilyColumn
		switch {
		case e.ties, e.hasFamilyColumn && len(s.problems) > 0: // The faulty rows may be those that it ties.
		case named != "" && (e.header == nil || !e.header.lacksNamedFamily):
			if isDoubtful := len(s.in.Columns.Family) > 0 && !familyNames.has(plainName(named)); isDoubtful && !matter {
				s.in.Unasked = withNames(s.in.Unasked, []string{named})
			} else if isDoubtful {
				s.ask(wholeInput, "column %q puts no two rows together, as a list of attachments would not: export a column that has the family on every row, or pass --no-families", named)
			}
		case len(e.unread) == 0:
		case !matter:
			s.in.Unasked = withNames(s.in.Unasked, e.unread)
		case named != "":
			s.ask(wholeInput, "one of its exports has no column %q, and any of %.40q may hold its families: give that column the same name, pass each export by itself, or pass --no-families", named, e.unread)
		default:
			s.ask(wholeInput, "no column with a known heading puts rows into families, and any of %.40q may hold some: name it, as in --family-column %.100q, or pass --no-families", e.unread, e.unread[0])
		}
	}
}

// settleJoinedFamilies treats the names that occur in several exports. Volumes of one export share their families, and
// exports that each count from 1 do not, and both are the same bytes.
func (s *scanner) settleJoinedFamilies(byID []uint32) error {
	if len(s.exports) < 2 || !s.in.HasFamilyColumn || s.options.JoinedFamilies == sharedFamilies || s.options.JoinedFamilies == "" && s.in.source.isInParts() {
		return nil
	}
	for family := range runs(s.rowsBy(s.family), s.family) {
		last := family[len(family)-1]
		if s.exportOf(family[0]) == s.exportOf(last) {
			continue
		}
		r, err := s.in.recordOf(s.reader, last)
		if err != nil {
			return err
		}
		// A document's ID means the same in every export, but any small number is some document's.
		if _, isID := s.rowOf(byID, s.family(last)); isID && (s.byParent || !isNumber(r.familyName())) {
			continue
		}
		// A folder's shards are nearly always one export, so they are asked about only once a row can depend on the answer.
		if s.options.JoinedFamilies == "" && s.in.source.isFolder && s.options.Each {
			s.in.UnaskedJoin = fmt.Sprintf("%.40q", r.familyName())
			return nil
		} else if s.options.JoinedFamilies != apartFamilies {
			s.ask(r.offset, "an earlier export has family %.40q too: pass --joined-families shared if a name means one family throughout, or --joined-families apart if each export has its own", r.familyName())
			return nil
		}
		for _, row := range family {
			s.names.at(row).family += uint64(s.exportOf(row))
		}
	}
	return nil
}
