package register

import (
	"strings"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
)

func TestTheWayBackToAReleaseWithoutTagsTakesThemAll(t *testing.T) {
	store := newStore(t)
	first, base := living(t, store, 1)
	check(t, first.Save(t.Context(), 0, base+1, []directory.Fact{{Account: &directory.AccountFact{Name: "ann", Tags: "nda", Tagged: base + 1}}}))
	back, next := living(t, store, 2)
	check(t, back.put(t.Context(), strings.Replace(back.key(0, next), pieceName, fourthName, 1), piece{Format: fourthFormat}))
	var accounts []directory.AccountFact
	for facts, err := range registerOf(store, 1, 3).Earlier(t.Context(), directory.Expected{}) {
		for _, fact := range must.Get(facts, err) {
			accounts = append(accounts, *fact.Account)
		}
	}
	if len(accounts) != 1 || accounts[0].Tags != "" || accounts[0].Tagged != next {
		t.Errorf("a restore reads %+v", accounts)
	}
}
