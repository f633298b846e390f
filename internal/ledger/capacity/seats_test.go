package capacity

import (
	"testing"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
)

// roomForTwo gives each ledger the memory for two jobs, and the customer no quota to speak of.
func roomForTwo(t *testing.T, ledgers int) *market {
	m := newMarket(t, ledgers, 0)
	m.Memory = m.order(1, 600_000).Reservation() * 350 / admitPercent
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Memory: new(int64(1 << 40))}})
	return m
}

func TestEachThreeLedgersAdmitAsMuchAsTheFirstThree(t *testing.T) {
	for _, ledgers := range []int{3, 6, 9, 30} {
		roomForTwo(t, ledgers).expect(1, 100, 600_000, 2*ledgers/3, "no room")
	}
}

func TestAJobGoesToNoShardThatIsSilentWhileAnotherAnswers(t *testing.T) {
	m := roomForTwo(t, 9)
	m.NotePoll(1, m.now.Add(-2*silentAfter))
	m.NotePoll(4, m.now)
	m.expect(1, 2, 600_000, 2, "")
	if load := m.state.ShardLoad(4); load != 1_200_000 {
		t.Errorf("the shard that answers has %d groups", load)
	}
	if _, refusal := m.reserve(m.state, m.order(1, 600_000), m.now); api.CodeOf(refusal) != api.Unavailable {
		t.Errorf("with room only on silent shards, a job gets %v", refusal)
	}
}

func TestSubmitsThatRaceSpreadOverTheShards(t *testing.T) {
	m, chosen := newMarket(t, 3, usableOf(8)), map[ident.Shard]bool{}
	for range 6 {
		order := m.order(1, 1000)
		_, _ = m.reserve(m.state, order, m.now)
		chosen[m.bound[order]] = true
	}
	if len(chosen) != 6 {
		t.Errorf("they go to %v", chosen)
	}
}
