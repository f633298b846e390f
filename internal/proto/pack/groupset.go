package pack

// A GroupSet has a bit for each of a job's groups, lowest first. The nil set is empty.
type GroupSet []byte

// NewGroupSet returns an empty set with room for so many groups.
func NewGroupSet(groups uint32) GroupSet { return make(GroupSet, (groups+7)/8) }

// Add puts a group in the set.
func (s GroupSet) Add(group uint32) { s[group/8] |= 1 << (group % 8) }

// Has reports whether a group is in the set.
func (s GroupSet) Has(group uint32) bool {
	return int(group/8) < len(s) && s[group/8]>>(group%8)&1 != 0
}
