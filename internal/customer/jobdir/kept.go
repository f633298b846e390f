package jobdir

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"maps"
	"slices"
	"unicode/utf8"

	"capline/internal/base/codec"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// Keep makes groups of documents, given by their IDs, part of the job's results although they are never sent.
// They are Pending until FinishKept or Finish has run them. It replaces those of an earlier call.
// Submit puts them on record, so that no later job sends them. They must be run before that, and cannot change afterwards.
func (j Listing) Keep(groups [][]string) error {
	if j.input != nil {
		return api.Errorf(api.Invalid, "%s is a rerun, and has the groups that %s keeps: call Keep on that", j.Job, j.input)
	} else if slices.ContainsFunc(groups, func(ids []string) bool { return len(ids) == 0 }) {
		return api.Errorf(api.Invalid, "a group that is kept needs a document")
	}
	return j.locked(func() error {
		if j.isListed() {
			listed, err := j.Contents().KeptIDs()
			if err == nil && !slices.EqualFunc(listed, groups, slices.Equal) {
				err = api.Errorf(api.Invalid, "what %s keeps is on record already, so a later job could send these: call Keep before Submit", j.Job)
			}
			return err
		}
		var before KeptIDs
		_ = j.LoadValue(&before, KeptFile) // A damaged file is replaced.
		if err := j.SaveValue(KeptIDs{Groups: append([][]string{}, groups...), Texts: before.Texts}, KeptFile); err != nil {
			return err
		}
		return j.Update(func(course *Course) { course.Kept = len(groups) })
	})
}

// KeptIDs are what keptFile holds.
type KeptIDs struct {
	Groups [][]string `json:"groups"`
	// Beside is as in a Group, by a group's place among these.
	Beside map[int][]int `json:"beside,omitempty"`
	// Texts is for a job with no roll.
	Texts KeptTexts `json:"texts,omitempty"`
}

// savedKeptIDs has the bytes of each group with an ID that is not UTF-8, which a string of JSON cannot hold.
type savedKeptIDs struct {
	*plainKeptIDs
	Raw map[int][][]byte `json:"raw,omitempty"`
}

type plainKeptIDs KeptIDs

// MarshalJSON loses no byte of an ID.
func (k KeptIDs) MarshalJSON() ([]byte, error) {
	saved := savedKeptIDs{(*plainKeptIDs)(&k), map[int][][]byte{}}
	for place, ids := range k.Groups {
		if slices.ContainsFunc(ids, func(id string) bool { return !utf8.ValidString(id) }) {
			for _, id := range ids {
				saved.Raw[place] = append(saved.Raw[place], []byte(id))
			}
		}
	}
	return json.Marshal(saved)
}

// UnmarshalJSON also reads the groups alone, as earlier releases wrote them.
func (k *KeptIDs) UnmarshalJSON(data []byte) error {
	if bytes.HasPrefix(data, []byte("[")) {
		return json.Unmarshal(data, &k.Groups)
	}
	saved := savedKeptIDs{plainKeptIDs: (*plainKeptIDs)(k)}
	err := json.Unmarshal(data, &saved)
	for place, ids := range k.Groups {
		for i := range min(len(ids), len(saved.Raw[place])) {
			ids[i] = string(saved.Raw[place][i])
		}
	}
	return err
}

// KeptIDs returns those of each group that was never sent.
func (j Contents) KeptIDs() (ids [][]string, _ error) {
	kept, err := j.KeptGroups(nil)
	if err == nil && len(kept) == 0 && !j.HasRoll() {
		err = j.Input().Listing().checkNoneKept()
	}
	for _, g := range kept {
		ids = append(ids, g.IDs)
	}
	return ids, err
}

// checkNoneKept is for a job of an earlier release, which did not count its kept groups, but ran them before any others.
func (j Listing) checkNoneKept() error {
	files, err := j.Local().LocalFiles()
	if len(files) == 0 {
		return err
	}
	var first []LocalResult
	if err = j.LoadValue(&first, LocalDir, files[0]); slices.ContainsFunc(first, func(l LocalResult) bool { return l.Group >= j.record.Terms.Groups }) {
		return j.Contents().errLacksKept()
	}
	return err
}

func (j Contents) errLacksKept() error {
	return j.ErrLacks("the IDs of the documents that were kept from the cluster")
}

// KeptGroups returns those that were never sent. local may be nil.
func (j Contents) KeptGroups(local LocalResults) (groups []Group, _ error) {
	var kept KeptIDs
	if err := j.Input().LoadValue(&kept, KeptFile); err != nil {
		return nil, err
	}
	// An earlier release did not count them, but their results show that there were some.
	if kept.Groups == nil && (j.Input().Course().Kept > 0 || local[j.record.Terms.Groups] != nil) {
		return nil, j.errLacksKept()
	}
	for i, ids := range kept.Groups {
		groups = append(groups, Group{Place: j.record.Terms.Groups + uint32(i), IDs: ids, Kept: true, Beside: kept.Beside[i]})
	}
	return groups, nil
}

// KeptTexts has the digest of the texts of each group that a program keeps, by the digest of its IDs.
type KeptTexts map[string]string

// Add takes a group's documents.
func (k KeptTexts) Add(docs []intake.Document) {
	ids, texts := digestsOfKept(docs)
	k[ids] = texts
}

func digestsOfKept(docs []intake.Document) (ids, texts string) {
	ofIDs, ofTexts := sha256.Sum256(AppendIDs(nil, docs)), sha256.New()
	for _, doc := range docs {
		ofTexts.Write(codec.AppendLen(nil, len(doc.Bytes)))
		ofTexts.Write(doc.Bytes)
	}
	return hex.EncodeToString(ofIDs[:]), hex.EncodeToString(ofTexts.Sum(nil))
}

// SaveKeptTexts must be called within WhileSaving, since any run may be the first to see a group.
func (j Listing) SaveKeptTexts(seen KeptTexts) error {
	j.Job = j.Input()
	if len(seen) == 0 {
		return nil
	}
	kept := KeptIDs{Texts: KeptTexts{}}
	if err := j.LoadValue(&kept, KeptFile); err != nil {
		return err
	}
	maps.Copy(kept.Texts, seen)
	return j.SaveValue(kept, KeptFile)
}
