package jobdir

import (
	"context"
	"fmt"
	"sort"
	"sync"

	"github.com/zeebo/xxh3"

	"capline/internal/base/codec"
	"capline/internal/customer/intake"
	"capline/internal/proto/api"
)

// A Check fetches a group's documents, and refuses them unless they are as they were submitted. It is safe for concurrent use.
type Check func(Group) ([]intake.Document, error)

// NewCheck goes by the job's roll, or else by its parts. The groups that a program keeps have digests of their own.
func (j Packer) NewCheck(documents func(group uint32, ids []string) ([]intake.Document, error)) (Check, error) {
	formCheck := sync.OnceValues(func() (formCheck, error) {
		check, _, err := j.Reading().newFormCheck(context.Background())
		return check, err
	})
	fetch := func(g Group) ([]intake.Document, error) {
		given, err := documents(g.Place, g.IDs)
		if err == nil && len(given) != len(g.IDs) {
			err = api.Errorf(api.Invalid, "group %d has %d documents, and %d were given", g.Place, len(g.IDs), len(given))
		}
		if err != nil {
			return nil, err
		}
		docs := make([]intake.Document, len(given))
		for i, doc := range given {
			if doc.ID != "" && doc.ID != g.IDs[i] {
				return nil, api.Errorf(api.Invalid, "document %q was given in the place of %q", doc.ID, g.IDs[i])
			}
			docs[i] = doc
			docs[i].ID = g.IDs[i]
		}
		if !g.Kept || j.HasRoll() || j.isListed() {
			return docs, nil
		}
		check, err := formCheck()
		if err != nil {
			return nil, err
		}
		return docs, j.Reading().checkKept(check, g, docs)
	}
	groups, err := j.Contents().Roll()
	if err != nil {
		return nil, err
	} else if groups == nil {
		var kept KeptIDs
		if j.isListed() { // Until then they may change.
			err = j.LoadValue(&kept, KeptFile)
		}
		return j.checkByParts(fetch, kept.Texts), err
	}
	return func(g Group) ([]intake.Document, error) {
		docs, err := fetch(g)
		if err != nil || int(g.Place) >= len(groups) {
			return docs, err
		}
		for i, descriptor := range groups.AppendDescriptors(nil, int(g.Place)) {
			if i >= len(docs) {
				return nil, damagedFile(j.Path(rollFile))
			} else if !descriptor.Fits(docs[i]) {
				return nil, errChanged(docs[i].ID, "")
			}
		}
		return docs, nil
	}, nil
}

// ErrChanged follows the name of a document that a Check refuses.
var ErrChanged = api.Errorf(api.Invalid, "is not as it was when the job was submitted: give that input, with the same flags for reading it")

func errChanged(id, orOther string) error {
	return fmt.Errorf("document %q%s %w", id, orOther, ErrChanged)
}

// checkByParts reads all of a pack's groups once, since its part has one digest for them.
func (j Packer) checkByParts(fetch Check, kept KeptTexts) Check {
	type pack struct {
		first  uint32
		isSame func() (bool, error)
	}
	numbers := sync.OnceValue(j.ClusterGroups)
	all := sync.OnceValues(func() (packs []pack, _ error) {
		for p, err := range j.Contents().parts() {
			if err != nil {
				return nil, err
			}
			number := p.number
			packs = append(packs, pack{p.First, sync.OnceValues(func() (bool, error) { return j.isAsSealed(number, fetch) })})
		}
		return packs, nil
	})
	return func(g Group) ([]intake.Document, error) {
		if g.Kept {
			docs, err := fetch(g)
			if ids, texts := digestsOfKept(docs); err == nil && kept[ids] != "" && kept[ids] != texts {
				return nil, errChanged(g.IDs[0], ", or another that was kept with it,")
			}
			return docs, err
		}
		packs, err := all()
		if err != nil {
			return nil, err
		}
		after := sort.Search(len(packs), func(i int) bool { return packs[i].first > numbers()[g.Place] })
		if after == 0 {
			return nil, j.ErrUnsealed()
		} else if same, err := packs[after-1].isSame(); err != nil {
			return nil, err
		} else if !same {
			return nil, errChanged(g.IDs[0], ", or another that was uploaded with it,")
		}
		return fetch(g)
	}
}

func (j Packer) isAsSealed(number int, fetch Check) (bool, error) {
	sealed, err := j.Contents().LoadPart(number)
	if err != nil {
		return false, err
	} else if sealed == nil {
		return false, j.ErrUnsealed()
	}
	var now Part
	var d draft
	plaintexts, ids := xxh3.New(), codec.NewReader(sealed.IDs)
	for group := sealed.First; group < sealed.First+sealed.Groups; group++ {
		g := Group{Place: j.InputGroup(group), IDs: nextIDs(nil, &ids)}
		docs, err := fetch(g)
		if err == nil {
			err = j.draw(&d, int(g.Place), docs)
		}
		if err != nil {
			return false, err
		}
		now.add(d.digest, nil)
		_, _ = plaintexts.Write(d.plaintext) // Hashes never fail.
	}
	if j.record.Version == UnshuffledVersion {
		_, _ = plaintexts.Write(sealed.IDs)
		now.digest = plaintexts.Sum128().Bytes()
	}
	return now.digest == sealed.digest, nil
}
