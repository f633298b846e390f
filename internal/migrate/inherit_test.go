package migrate

import (
	"encoding/json"
	"testing"

	"capline/internal/base/codec"
	"capline/internal/base/must"
	"capline/internal/kernel/roster"
	"capline/internal/ledger/directory"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/layout"
)

// restarted has the tagged owner "ann" and two listed uploads, and awaits its inheritance.
func restarted() Directory {
	d := Directory{directory.Found(must.Get(layout.New([]string{"a:1", "b:1", "c:1"}, 3)), ident.Hash{1}, ident.Hash{2})}
	d.must(directory.Command{Invite: &directory.Invite{Invitees: []directory.Invitee{{Name: "ann", Hash: ident.Hash{3}}}}})
	d.must(directory.Command{Tags: &directory.SetTags{By: 1, Seen: d.Version(), Names: []string{"ann"}, Give: "nda"}})
	for id := range byte(2) {
		order := job.Order{ID: ident.Job{1 + id}, Terms: job.Terms{Groups: 9, Cap: 9, Checks: 1, Weight: 1}}
		d.must(directory.Command{Bind: &directory.Bind{Customer: 1, Order: order, Listed: true}})
	}
	d.Restart(d.Layout(), nil)
	return d
}

func (d Directory) must(c directory.Command) { must.Get(0, d.Do(c).Err) }

func (d Directory) inheritAs(version byte, c inherit) {
	must.Get(0, d.Apply(codec.AppendBytes([]byte{version}, must.Get(json.Marshal(map[string]any{"inherit": c}))), true)[0].Err)
}

func TestAnEarlierRestoreDropsTheListsAndTagsThatItsCommandNames(t *testing.T) {
	for _, untag := range []bool{false, true} {
		d := restarted()
		d.must(directory.Command{Begin: &directory.Begin{Life: 1}})
		d.inheritAs(lastWithRegister, inherit{Inherit: directory.Inherit{Last: true, Reach: []uint64{}}, Unlisted: []ident.Job{{1}}, Untag: untag})
		if len(d.Lists) != 1 || d.Lists[0].Job != (ident.Job{2}) || d.Account(directory.Owner, 1).Tags.Has("nda") == untag || d.MustWarn(1) {
			t.Errorf("untag: %t; the lists are %v, and the owners %+v", untag, d.Lists, d.Accounts(directory.Owner))
		}
	}
}

func TestARestoreWithNoBeginDropsOnlyTheListsThatItIsToldAreUnlisted(t *testing.T) {
	d := restarted()
	d.inheritAs(lastWithoutPlacers, inherit{Inherit: directory.Inherit{Last: true}, Unlisted: []ident.Job{{1}}})
	if len(d.Lists) != 1 || d.Lists[0].Job != (ident.Job{2}) {
		t.Errorf("the lists are %v", d.Lists)
	}
}

func TestARestoreWithNoBeginMarksTheLaterNamesakeAndLeavesPresenceAndLaterArchivesAlone(t *testing.T) {
	for life := range uint32(2) {
		d, order := restarted(), job.Order{ID: ident.Job{9}}
		twin := &directory.AccountFact{Name: "ann", First: ident.Hash{4}, Used: true, Ruling: directory.Ruling{Standing: directory.Revoked, Changed: 9}}
		archived := &directory.JobFact{Order: order, Customer: ident.Hash{2}, Place: directory.Archived, Archive: &directory.Archive{Key: "key", Merges: 5}}
		d.inheritAs(lastWithoutPlacers, inherit{Inherit: directory.Inherit{Facts: []directory.Fact{{Account: twin}, {Job: archived}}, Last: true}, Life: life})
		added := d.Account(directory.Owner, 2)
		if j, _ := d.Job(order.ID); added.Name != twin.MarkedName() || added.Presence != roster.Absent || j.Place != directory.Lost {
			t.Errorf("life %d: the namesake is %+v, and the job %+v", life, added, j)
		}
		if d.Admit(directory.Owner, 1) != nil || d.Admit(directory.Owner, 2) == nil {
			t.Errorf("life %d: the ruling has gone to the wrong one of %+v", life, d.Accounts(directory.Owner))
		}
		if merged := d.OwnerOf(1) == d.OwnerOf(2); merged != (life > 0) || d.Life != life || len(d.Retold) != int(life) {
			t.Errorf("life %d: merged: %t, in life %d, with the order %v", life, merged, d.Life, d.Retold)
		}
	}
}
