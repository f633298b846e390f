package directory

import (
	"reflect"
	"sync"

	"capline/internal/kernel/roster"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// A header is the stored form of the components' exported fields, which a snapshot holds as JSON, in this order.
// Each is described where its component declares it.
type header struct {
	Latest         uint64                     `json:"version"`
	Pressing       uint64                     `json:"pressing"`
	Barring        uint64                     `json:"barring"`
	Attending      uint64                     `json:"attending"`
	AttendedMs     uint64                     `json:"attended_ms,omitempty"`
	ExcusedMs      uint64                     `json:"excused_ms,omitempty"`
	Reissuing      uint64                     `json:"reissuing,omitempty"`
	Registered     uint64                     `json:"registered,omitempty"`
	Rotated        uint32                     `json:"rotated,omitempty"`
	Logged         bool                       `json:"logged,omitempty"`
	Noting         uint64                     `json:"noting,omitempty"`
	Inheriting     bool                       `json:"inheriting,omitempty"`
	Inherited      uint64                     `json:"inherited,omitempty"`
	Waived         bool                       `json:"waived,omitempty"`
	Brought        Brought                    `json:"brought,omitzero"`
	LastWaived     uint64                     `json:"last_waived,omitempty"`
	RolledBack     uint64                     `json:"rolled_back,omitempty"`
	Epochs         []epoch                    `json:"epochs,omitempty"`
	Starting       Start                      `json:"start,omitzero"`
	Doubting       Doubt                      `json:"doubt,omitzero"`
	Vouched        uint64                     `json:"vouched,omitempty"`
	Inquiry        Inquest                    `json:"inquest,omitzero"`
	Proving        Proof                      `json:"proof,omitzero"`
	MachinesGiven  uint32                     `json:"machines_given,omitempty"`
	ListsLost      uint64                     `json:"lists_lost,omitempty"`
	Warned         []uint32                   `json:"warned,omitempty"`
	Warning        uint64                     `json:"warning,omitempty"`
	WrittenOff     WrittenOff                 `json:"written_off,omitzero"`
	Life           uint32                     `json:"life,omitempty"`
	Begun          bool                       `json:"begun,omitempty"`
	Rebuffed       bool                       `json:"rebuffed,omitempty"`
	Ended          []ident.Hash               `json:"ended,omitempty"`
	PlacersChanged uint64                     `json:"placers_changed,omitempty"`
	Tallied        uint64                     `json:"tallied,omitempty"`
	PlacersKnown   bool                       `json:"placers_known,omitempty"`
	Retold         []roster.Merge             `json:"retold,omitempty"`
	RetoldFor      int                        `json:"retold_for,omitempty"`
	Superseded     []ident.Hash               `json:"superseded,omitempty"`
	Restated       uint64                     `json:"restated,omitempty"`
	Placement      layout.Layout              `json:"layout"`
	Followers      Followers                  `json:"followers"`
	MergeLog       []MergeRecord              `json:"merges"`
	Bindings       []Job                      `json:"jobs"`
	MergeTags      job.MergeTags              `json:"merge_tags,omitempty"`
	MergeCleared   map[ident.Hash][]ident.Job `json:"merge_cleared,omitempty"`
	RetiredTags    map[string]bool            `json:"retired_tags,omitempty"`
	Unsaved        []Job                      `json:"unsaved,omitempty"`
	Memory         map[layout.NodeID]int64    `json:"memory,omitempty"`
	Quotas         []QuotaRuling              `json:"quotas,omitempty"`
	Slicing        Slicing                    `json:"slicing,omitzero"`
	Results        []uint64                   `json:"results,omitempty"`
	Outvoted       []uint64                   `json:"outvoted,omitempty"`
	Lists          []List                     `json:"lists,omitempty"`
	ListKeys       map[uint32]ident.Hash      `json:"list_keys,omitempty"`
	Parts          map[uint32]Part            `json:"parts,omitempty"`
	Hours          Calendar                   `json:"calendar,omitzero"`
}

// livePaths leads from a State to each field of a header. To find one by its name takes longer than a small snapshot does.
var livePaths = sync.OnceValue(func() (paths [][]int) {
	for field := range reflect.TypeFor[header]().Fields() {
		live, _ := reflect.TypeFor[State]().FieldByName(field.Name)
		paths = append(paths, live.Index)
	}
	return paths
})

// eachStored pairs every field of a header with the State's field of that name.
func (s *State) eachStored(h *header, pair func(stored, live reflect.Value)) {
	stored, live := reflect.ValueOf(h).Elem(), reflect.ValueOf(s).Elem()
	for i, path := range livePaths() {
		pair(stored.Field(i), live.FieldByIndex(path))
	}
}

// header shares its slices and maps with the state.
func (s *State) header() (h header) {
	s.eachStored(&h, func(stored, live reflect.Value) { stored.Set(live) })
	return h
}

func (s *State) setHeader(h header) {
	s.eachStored(&h, func(stored, live reflect.Value) { live.Set(stored) })
}
