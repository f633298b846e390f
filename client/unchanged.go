package client

import (
	"sort"
	"sync"

	"github.com/zeebo/xxh3"

	"capline/internal/base/codec"
	"capline/internal/proto/api"
)

// A check fetches a group's documents, and refuses them unless they are as they were submitted. It is safe for concurrent use.
type check func(groupIDs) ([]Document, error)

// newCheck goes by the job's roll, or else by its parts. Neither covers the groups that a program keeps.
func (j *Job) newCheck(documents func(group uint32, ids []string) ([]Document, error)) (check, error) {
	fetch := func(g groupIDs) ([]Document, error) {
		given, err := documents(g.group, g.ids)
		if err == nil && len(given) != len(g.ids) {
			err = api.Errorf(Invalid, "group %d has %d documents, and %d were given", g.group, len(g.ids), len(given))
		}
		if err != nil {
			return nil, err
		}
		docs := make([]Document, len(given))
		for i, doc := range given {
			if doc.ID != "" && doc.ID != g.ids[i] {
				return nil, api.Errorf(Invalid, "document %q was given in the place of %q", doc.ID, g.ids[i])
			}
			docs[i] = Document{ID: g.ids[i], Bytes: doc.Bytes}
		}
		return docs, nil
	}
	groups, err := j.Roll()
	if err != nil || groups == nil {
		return j.checkByParts(fetch), err
	}
	return func(g groupIDs) ([]Document, error) {
		docs, err := fetch(g)
		if err != nil || int(g.group) >= len(groups) {
			return docs, err
		}
		for i, stamp := range groups.AppendStamps(nil, int(g.group)) {
			if i >= len(docs) {
				return nil, damagedFile(j.path(rollFile))
			} else if !stamp.Fits(docs[i]) {
				return nil, errChanged(docs[i].ID, "")
			}
		}
		return docs, nil
	}, nil
}

func errChanged(id, orOther string) error {
	return api.Errorf(Invalid, "document %q%s is not as it was when the job was submitted: give that input, with the same flags for reading it", id, orOther)
}

// checkByParts reads all of a pack's groups once, since its part has one digest for them.
func (j *Job) checkByParts(fetch check) check {
	type pack struct {
		first  uint32
		isSame func() (bool, error)
	}
	numbers := sync.OnceValue(j.clusterGroups)
	all := sync.OnceValues(func() (packs []pack, _ error) {
		for p, err := range j.parts() {
			if err != nil {
				return nil, err
			}
			number := p.number
			packs = append(packs, pack{p.first, sync.OnceValues(func() (bool, error) { return j.isAsSealed(number, fetch) })})
		}
		return packs, nil
	})
	return func(g groupIDs) ([]Document, error) {
		if g.kept {
			return fetch(g)
		}
		packs, err := all()
		if err != nil {
			return nil, err
		}
		after := sort.Search(len(packs), func(i int) bool { return packs[i].first > numbers()[g.group] })
		if after == 0 {
			return nil, j.errUnsealed()
		} else if same, err := packs[after-1].isSame(); err != nil {
			return nil, err
		} else if !same {
			return nil, errChanged(g.ids[0], ", or another that was uploaded with it,")
		}
		return fetch(g)
	}
}

func (j *Job) isAsSealed(number int, fetch check) (bool, error) {
	sealed, err := j.loadPart(number)
	if err != nil {
		return false, err
	} else if sealed == nil {
		return false, j.errUnsealed()
	}
	var now part
	var d draft
	plaintexts, ids := xxh3.New(), codec.NewReader(sealed.ids)
	for group := sealed.first; group < sealed.first+sealed.Groups; group++ {
		g := groupIDs{group: j.InputGroup(group), ids: nextIDs(nil, &ids)}
		docs, err := fetch(g)
		if err == nil {
			err = j.draw(&d, int(g.group), docs)
		}
		if err != nil {
			return false, err
		}
		now.add(d.digest, nil)
		_, _ = plaintexts.Write(d.plaintext) // Hashes never fail.
	}
	if j.record.Version == unshuffledVersion {
		_, _ = plaintexts.Write(sealed.ids)
		now.digest = plaintexts.Sum128().Bytes()
	}
	return now.digest == sealed.digest, nil
}
