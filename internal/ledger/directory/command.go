package directory

import (
	"encoding/json"
	"errors"
	"fmt"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
)

// A Command is one change. Exactly one field is set, apart from Token. It takes effect whole or not at all, and repeating it changes nothing.
type Command struct {
	Invite   *Invite        `json:"invite,omitempty"`
	Enroll   *Enroll        `json:"enroll,omitempty"`
	Leave    *Leave         `json:"leave,omitempty"`
	Standing *SetStanding   `json:"standing,omitempty"`
	Presence *SetPresence   `json:"presence,omitempty"`
	Merge    *Merge         `json:"merge,omitempty"`
	Bind     *Bind          `json:"bind,omitempty"`
	Archive  *Archive       `json:"archive,omitempty"`
	Finish   *Finish        `json:"finish,omitempty"`
	Delete   *Delete        `json:"delete,omitempty"`
	Abandon  *Abandon       `json:"abandon,omitempty"`
	Progress *Progress      `json:"progress,omitempty"`
	Layout   *layout.Layout `json:"layout,omitempty"`
	Saved    *Saved         `json:"saved,omitempty"`
	Begin    *Begin         `json:"begin,omitempty"`
	Adopt    *AdoptPlacers  `json:"adopt,omitempty"`
	Rebuff   *struct{}      `json:"rebuff,omitempty"`
	Rollback *struct{}      `json:"rollback,omitempty"`
	Epoch    uint64         `json:"epoch,omitempty"`
	Confront *Progress      `json:"confront,omitempty"`
	Doubt    *RaiseDoubt    `json:"doubt,omitempty"`
	Heard    *Heard         `json:"heard,omitempty"`
	Unproven *Unproven      `json:"unproven,omitempty"`
	Mustered uint64         `json:"mustered,omitempty"`
	Finding  *Finding       `json:"finding,omitempty"`
	Suspect  *struct{}      `json:"suspect,omitempty"`
	Warn     uint32         `json:"warn,omitempty"`
	Start    *Start         `json:"start,omitempty"`
	Vouch    *Vouch         `json:"vouch,omitempty"`
	Inherit  *Inherit       `json:"inherit,omitempty"`
	Reissue  *Reissue       `json:"reissue,omitempty"`
	Quota    *SetQuota      `json:"quota,omitempty"`
	List     *AddList       `json:"list,omitempty"`
	Release  *Release       `json:"release,omitempty"`
	Memory   *SetMemory     `json:"memory,omitempty"`
	Hour     *SeeHour       `json:"hour,omitempty"`
	ListKey  *SetListKey    `json:"list_key,omitempty"`
	Part     *HoldPart      `json:"part,omitempty"`
	Tags     *SetTags       `json:"tags,omitempty"`
	Slicing  *Slicing       `json:"slicing,omitempty"`
	Rotate   *Rotate        `json:"rotate,omitempty"`

	// Token is the hash of the token whose call asks for the change, which is refused if that has ended by the time it applies.
	// The cluster's own commands lack it, and so do earlier releases'.
	Token ident.Hash `json:"token,omitzero"`
}

// An Outcome is the answer to one Command.
type Outcome struct {
	// Err wraps one of this package's errors if the command was refused.
	Err error
	// Version is the one that shards must apply for the command to be in force.
	Version uint64
	// Unsaved answers a Bind with the version that the blob store must have for the job to exist.
	Unsaved uint64
	// IDs numbers the accounts of an Invite.
	IDs []uint32
	// Machine answers an Enroll, and New tells that it was not enrolled before.
	Machine ident.Machine
	New     bool
}

// The kinds of refusal.
var (
	ErrInvalid  = errors.New("invalid")
	ErrNotFound = errors.New("not found")
	ErrConflict = errors.New("conflict")
	ErrRefused  = errors.New("refused")
	ErrBarred   = errors.New("barred")
	ErrNoToken  = errors.New("no such token")
)

type refusal struct {
	kind  error
	words string
}

func (r refusal) Error() string { return r.words }
func (r refusal) Unwrap() error { return r.kind }

func errorf(kind error, format string, args ...any) error {
	return refusal{kind, fmt.Sprintf(format, args...)}
}

func refuse(kind error, format string, args ...any) Outcome {
	return Outcome{Err: errorf(kind, format, args...)}
}

// Do applies one command.
func (s *State) Do(c Command) Outcome {
	outcome := s.do(c)
	if s.Logged {
		s.saveAll()
	}
	return outcome
}

func (s *State) do(c Command) Outcome {
	if c.Token != (ident.Hash{}) {
		if err := s.AdmitToken(c.Token); err != nil {
			return Outcome{Err: err}
		}
	}
	if !c.namesItsRows() {
		defer s.forgetTouches()
	}
	switch {
	case c.Invite != nil:
		return s.inviteWithTags(c.Invite)
	case c.Enroll != nil:
		return s.enroll(c.Enroll)
	case c.Leave != nil:
		return s.leave(c.Leave)
	case c.Standing != nil:
		return s.setStanding(c.Standing)
	case c.Presence != nil:
		return s.setPresence(c.Presence)
	case c.Merge != nil:
		return s.merge(c.Merge)
	case c.Bind != nil:
		return s.bind(c.Bind)
	case c.Archive != nil:
		return s.archive(c.Archive)
	case c.Finish != nil:
		return s.finish(c.Finish)
	case c.Delete != nil:
		return s.delete(c.Delete)
	case c.Abandon != nil:
		return s.abandon(c.Abandon)
	case c.Progress != nil:
		return s.progress(c.Progress)
	case c.Layout != nil:
		return s.setLayout(*c.Layout)
	case c.Saved != nil:
		return s.saved(c.Saved)
	case c.Begin != nil:
		return s.begin(c.Begin)
	case c.Adopt != nil:
		return s.adoptPlacers(c.Adopt)
	case c.Rebuff != nil:
		s.Rebuffed = !s.Begun
		return Outcome{}
	case c.Rollback != nil:
		return s.noteRollback()
	case c.Epoch != 0:
		return s.enterEpoch(c.Epoch)
	case c.Confront != nil:
		return s.confront(*c.Confront)
	case c.Doubt != nil:
		return s.raiseDoubt(c.Doubt)
	case c.Heard != nil:
		return s.heard(c.Heard)
	case c.Unproven != nil:
		return s.Proving.Note(*c.Unproven, s.nextPressingVersion)
	case c.Mustered != 0:
		return s.Proving.NoteMustered(c.Mustered, s.nextPressingVersion)
	case c.Finding != nil:
		return s.find(c.Finding)
	case c.Suspect != nil:
		return s.suspectLists()
	case c.Warn != 0:
		return s.warn(c.Warn)
	case c.Start != nil:
		return s.start(*c.Start)
	case c.Vouch != nil:
		return s.vouch(c.Vouch)
	case c.Inherit != nil:
		return s.inherit(c.Inherit)
	case c.Reissue != nil:
		return s.reissue(c.Reissue)
	case c.Rotate != nil:
		return s.rotate(c.Rotate)
	case c.Quota != nil:
		return s.setQuota(c.Quota)
	case c.List != nil:
		return s.addList(c.List)
	case c.Release != nil:
		return s.release(c.Release)
	case c.Memory != nil:
		return s.setMemory(c.Memory)
	case c.Hour != nil:
		return s.seeHour(c.Hour)
	case c.Tags != nil:
		return s.setTags(c.Tags)
	case c.Slicing != nil:
		s.Slicing = c.Slicing.Or(s.Slicing)
		return Outcome{}
	case c.ListKey != nil:
		return s.setListKey(c.ListKey)
	case c.Part != nil:
		return s.holdPart(c.Part)
	}
	return refuse(ErrInvalid, "the command is empty")
}

// newestVersion is the version of the log entries and snapshots that this program writes.
const newestVersion = 10

// Encode makes a log entry of commands. With none, the entry only proves that its proposer leads.
func Encode(commands ...Command) []byte {
	entry := []byte{newestVersion}
	for _, c := range commands {
		entry = c.Append(entry)
	}
	return entry
}

// Append adds the command to an entry that Encode began.
func (c Command) Append(entry []byte) []byte {
	encoded, err := json.Marshal(c)
	if err != nil {
		panic(err) // terms come from JSON and so hold no NaN, and nothing else can fail
	}
	return codec.AppendBytes(entry, encoded)
}

// Join adds the commands of the next entry to an entry, as append would.
func Join(entry, next []byte) []byte { return append(entry, next[1:]...) }

// Decode reads what Encode wrote.
func Decode(entry []byte) ([]Command, error) {
	r := codec.NewReader(entry)
	if version := codec.Uint[uint8](&r); version < 1 || version > newestVersion {
		return nil, fmt.Errorf("the directory's log has an entry of version %d, and this program reads up to version %d", version, newestVersion)
	}
	var commands []Command
	for r.More() {
		var c Command
		if err := json.Unmarshal(r.Bytes(len(entry)), &c); err != nil {
			return nil, fmt.Errorf("the directory's log has a malformed command: %w", err)
		}
		commands = append(commands, c)
	}
	return commands, nil
}

// Apply executes a committed entry, and returns an outcome for each of its commands.
// It panics on an entry that it cannot read, since a replica that skipped one would differ from the others.
func (s *State) Apply(entry []byte, _ bool) []Outcome {
	commands, err := Decode(entry)
	if err != nil {
		panic(err)
	}
	outcomes := make([]Outcome, len(commands))
	for i, c := range commands {
		outcomes[i] = s.Do(c)
	}
	return outcomes
}
