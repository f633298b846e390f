package capacity

import (
	"fmt"
	"testing"

	"capline/internal/base/must"
	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/layout"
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
	m.NotePoll(1, 0, m.now.Add(-2*silentAfter))
	m.NotePoll(4, 0, m.now)
	m.expect(1, 2, 600_000, 2, "")
	if load := m.state.ShardLoad(4); load != 1_200_000 {
		t.Errorf("the shard that answers has %d groups", load)
	}
	if _, refusal := m.reserve(m.state, m.now, m.order(1, 600_000)); api.CodeOf(refusal) != api.Unavailable {
		t.Errorf("with room only on silent shards, a job gets %v", refusal)
	}
}

func TestSubmitsThatRaceSpreadOverTheShards(t *testing.T) {
	m, chosen := newMarket(t, 3, usableOf(8)), map[ident.Shard]bool{}
	for range 6 {
		order := m.order(1, 1000)
		_, _ = m.reserve(m.state, m.now, order)
		chosen[m.bound[order]] = true
	}
	if len(chosen) != 6 {
		t.Errorf("they go to %v", chosen)
	}
}

func TestWhileMemoryIsPlentifulEveryLedgerLeadsItsShareOfTheJobs(t *testing.T) {
	const ledgers, each = 12, 4
	var places []string
	for i := range ledgers {
		places = append(places, fmt.Sprintf("%c=ledger%d:7400", 'a'+i*3/ledgers, i))
	}
	m := newMarket(t, ledgers, usableOf(32))
	m.state = directory.Found(must.Get(layout.New(places, 3)), ident.Hash{1}, ident.Hash{2})
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Memory: new(int64(1 << 40))}})
	for i := range uint32(375) { // After these no two ledgers are equally full.
		m.expect(1, 1, 200+i*i%2800, 1, "")
	}
	m.expect(1, ledgers*each, 600_000, ledgers*each, "")
	l, led := m.state.Layout(), map[layout.NodeID]uint64{}
	for _, shard := range l.ReadyShards() {
		led[l.Groups[shard].Members[0]] += m.state.ShardLoad(shard) / 600_000
	}
	for _, node := range l.Nodes {
		if led[node.ID] != each {
			t.Fatalf("the ledgers lead %v jobs", led)
		}
	}
}

func TestTheShardsOfALostLedgerWeighOnTheOneThatLeadsThemNow(t *testing.T) {
	m := newMarket(t, 3, usableOf(32))
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Memory: new(int64(1 << 40))}})
	l, led := m.state.Layout(), map[layout.NodeID]uint64{}
	leader := func(shard ident.Shard) layout.NodeID { return max(2, l.Groups[shard].Members[0]) }
	for _, shard := range l.ReadyShards() {
		m.NotePoll(shard, leader(shard), m.now)
	}
	m.expect(1, 12, 100_000, 12, "")
	for _, shard := range l.ReadyShards() {
		led[leader(shard)] += m.state.ShardLoad(shard)
	}
	if led[2] != led[3] {
		t.Errorf("the two that are left lead %v groups", led)
	}
}

func TestABurstOfSmallJobsDoesNotAllGoToTheLedgerThatLeadsTheFewestGroups(t *testing.T) {
	const ledgers, small = 12, 750
	m := newMarket(t, ledgers, usableOf(32))
	m.do(directory.Command{Quota: &directory.SetQuota{By: 1, Memory: new(int64(1 << 40))}})
	m.expect(1, ledgers-1, 1_000_000, ledgers-1, "")
	m.expect(1, small, 1000, small, "")
	jobs := map[ident.Shard]int{}
	for j := range m.state.LiveJobs() {
		if jobs[j.Shard]++; jobs[j.Shard] > 64 {
			t.Fatalf("the shards have at least %v jobs", jobs)
		}
	}
}
