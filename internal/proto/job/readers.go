package job

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"sort"
	"strings"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

// Limits on who may read.
const (
	// MaxTags is the most that an enrollment has, and that a job requires.
	MaxTags     = 16
	MaxExcluded = 1000
)

// Readers say which owners may read a job. The zero value admits all. Equal sets give equal values.
//
// An owner may read if each of its enrollments has all of the tags, and none of them is excluded.
type Readers struct {
	Require Tags        `json:"require,omitempty"`
	Exclude Enrollments `json:"exclude,omitzero"`
}

// IsZero reports whether any owner may read.
func (r Readers) IsZero() bool { return r.Require == "" && r.Exclude.packed == "" }

// And admits only the owners whom both admit.
func (r Readers) And(other Readers) Readers {
	return Readers{r.Require.With(other.Require), EnrollmentsOf(append(r.Exclude.List(), other.Exclude.List()...)...)}
}

// Within reports whether r has every condition that other has, and so admits no further owner.
func (r Readers) Within(other Readers) bool { return other.IsZero() || r.And(other) == r }

// MostBytes bounds what r adds to a JSON object.
func (r Readers) MostBytes() int {
	if r.IsZero() {
		return 0
	}
	return 80 + 3*len(r.Require) + 11*r.Exclude.Len()
}

// Validate reports conditions that are too many.
func (r Readers) Validate() error {
	if tags, owners := len(r.Require.List()), r.Exclude.Len(); tags > MaxTags || owners > MaxExcluded {
		return fmt.Errorf("the job requires %d tags and excludes %d owners, and the limits are %d and %d", tags, owners, MaxTags, MaxExcluded)
	}
	return nil
}

// Tags is a set of them, in order and with spaces between. Only [TagsOf] and the methods make one. In JSON it is a list.
type Tags string

var tagForm = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._:=-]{0,39}$`)

// TagsOf takes tags in either case, so that no two differ only in that.
func TagsOf(tags ...string) (Tags, error) {
	lower := make([]string, len(tags))
	for i, tag := range tags {
		if !tagForm.MatchString(tag) {
			return "", fmt.Errorf("%.60q is not a tag, which has 1 to 40 ASCII letters, digits and signs among . _ : = - and starts with no sign", tag)
		}
		lower[i] = strings.ToLower(tag)
	}
	return joinTags(lower), nil
}

func joinTags(tags []string) Tags {
	slices.Sort(tags)
	return Tags(strings.Join(slices.Compact(tags), " "))
}

// List returns the tags in order.
func (t Tags) List() []string { return strings.Fields(string(t)) }

func (t Tags) String() string { return strings.Join(t.List(), ", ") }

// Has reports whether a tag is in the set.
func (t Tags) Has(tag string) bool {
	for own := range strings.FieldsSeq(string(t)) {
		if own == tag {
			return true
		}
	}
	return false
}

// HasAll reports whether t has every tag of another set.
func (t Tags) HasAll(required Tags) bool {
	for tag := range strings.FieldsSeq(string(required)) {
		if !t.Has(tag) {
			return false
		}
	}
	return true
}

// With is the union of two sets.
func (t Tags) With(other Tags) Tags { return joinTags(append(t.List(), other.List()...)) }

// Without is the difference of two sets.
func (t Tags) Without(other Tags) Tags { return joinTags(slices.DeleteFunc(t.List(), other.Has)) }

// Common is the intersection of two sets.
func (t Tags) Common(other Tags) Tags { return t.Without(t.Without(other)) }

// MarshalJSON writes a list.
func (t Tags) MarshalJSON() ([]byte, error) { return json.Marshal(t.List()) }

// UnmarshalJSON reads a list in any order.
func (t *Tags) UnmarshalJSON(data []byte) (err error) {
	var list []string
	if err = json.Unmarshal(data, &list); err == nil {
		*t, err = TagsOf(list...)
	}
	return err
}

// Enrollments is a set of them. In JSON it is a list.
type Enrollments struct {
	// packed has four bytes for each, in order. A slice would make terms incomparable, and let a copy change them.
	packed string
}

// EnrollmentsOf takes them in any order, and with repeats.
func EnrollmentsOf(enrollments ...ident.Enrollment) Enrollments {
	var packed []byte
	for _, e := range slices.Compact(slices.Sorted(slices.Values(enrollments))) {
		packed = binary.BigEndian.AppendUint32(packed, uint32(e))
	}
	return Enrollments{string(packed)}
}

// Len counts them.
func (s Enrollments) Len() int { return len(s.packed) / 4 }

func (s Enrollments) at(i int) ident.Enrollment {
	return ident.Enrollment(binary.BigEndian.Uint32([]byte(s.packed[4*i:][:4])))
}

// Has reports whether an enrollment is in the set.
func (s Enrollments) Has(e ident.Enrollment) bool {
	i := sort.Search(s.Len(), func(i int) bool { return s.at(i) >= e })
	return i < s.Len() && s.at(i) == e
}

// List returns them in order.
func (s Enrollments) List() []ident.Enrollment {
	list := make([]ident.Enrollment, s.Len())
	for i := range list {
		list[i] = s.at(i)
	}
	return list
}

// Common is the intersection of two sets.
func (s Enrollments) Common(other Enrollments) Enrollments {
	return EnrollmentsOf(slices.DeleteFunc(s.List(), func(e ident.Enrollment) bool { return !other.Has(e) })...)
}

// MarshalJSON writes a list.
func (s Enrollments) MarshalJSON() ([]byte, error) { return json.Marshal(s.List()) }

// UnmarshalJSON reads a list in any order.
func (s *Enrollments) UnmarshalJSON(data []byte) error {
	var list []ident.Enrollment
	err := json.Unmarshal(data, &list)
	*s = EnrollmentsOf(list...)
	return err
}

// MergeTags has, by merge, the tags that the owner had whom it made, at that moment. It lacks the merges that left none.
//
// A merge's findings go by these and not by today's tags, since an archive takes the merge anew at each reading.
type MergeTags map[ident.Hash]Tags

// MergeKey names a merge by its members, since a restore renumbers merges.
func MergeKey(merge []ident.Enrollment) ident.Hash {
	return sha256.Sum256(codec.AppendList(nil, merge))
}

func mergeKeyIn(merge []ident.Enrollment, run ident.Job) ident.Hash {
	return sha256.Sum256(append(codec.AppendList(nil, merge), run[:]...))
}

// Of returns a merge's tags.
func (m MergeTags) Of(merge []ident.Enrollment) Tags {
	if len(m) == 0 {
		return ""
	}
	return m[MergeKey(merge)]
}

// In returns the tags by which one run judges a merge. They differ from the merge's if some were taken after the run had ended.
func (m MergeTags) In(merge []ident.Enrollment, run ident.Job) Tags {
	if len(m) == 0 {
		return ""
	}
	return cmp.Or(m[mergeKeyIn(merge, run)], m.Of(merge))
}

// Set records a merge's tags.
func (m *MergeTags) Set(merge []ident.Enrollment, tags Tags) { m.put(MergeKey(merge), tags) }

// SetIn records those by which one run judges it.
func (m *MergeTags) SetIn(merge []ident.Enrollment, run ident.Job, tags Tags) {
	m.put(mergeKeyIn(merge, run), tags)
}

func (m *MergeTags) put(key ident.Hash, tags Tags) {
	switch {
	case tags == "":
		delete(*m, key)
	case *m == nil:
		*m = MergeTags{key: tags}
	default:
		(*m)[key] = tags
	}
}
