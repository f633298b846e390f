package api

import "capline/internal/ident"

// Calls that run the cluster itself. Each names the state that it wants, so repeating it changes nothing.
var (
	ClusterStatus = Method[None, ClusterReport]{Name: "cluster", Roles: operators}
	AddLedger     = Method[AddLedgerRequest, None]{Name: "add-ledger", Roles: operators}
	RemoveLedger  = Method[RemoveLedgerRequest, None]{Name: "remove-ledger", Roles: operators}
	GrowShards    = Method[GrowShardsRequest, None]{Name: "grow-shards", Roles: operators}
	Backup        = Method[BackupRequest, BackupReply]{Name: "backup", Roles: operators}
)

// A ClusterReport describes every ledger node and its replicas.
type ClusterReport struct {
	Ledgers []LedgerReport `json:"ledgers"`
}

// A LedgerReport describes one node. Problem is set if it did not answer.
type LedgerReport struct {
	Node     uint64          `json:"node"`
	Addr     string          `json:"addr"`
	Problem  string          `json:"problem,omitempty"`
	Placers  int             `json:"placers"`
	Replicas []ReplicaReport `json:"replicas"`
}

// A ReplicaReport describes one replica. Shard is zero for the directory.
type ReplicaReport struct {
	Shard   ident.Shard `json:"shard"`
	Role    string      `json:"role"`
	Cleared bool        `json:"cleared"`
	// Waiting says what keeps the replica from serving, if anything.
	Waiting   string `json:"waiting,omitempty"`
	Term      uint64 `json:"term"`
	Applied   uint64 `json:"applied"`
	DiskBytes int64  `json:"disk_bytes"`
}

// An AddLedgerRequest adds a node under a number never used before, in place of Replaces if that is set.
type AddLedgerRequest struct {
	Node     uint64 `json:"node"`
	Addr     string `json:"addr"`
	Replaces uint64 `json:"replaces,omitempty"`
}

// A RemoveLedgerRequest moves a node's replicas to the others.
type RemoveLedgerRequest struct {
	Node uint64 `json:"node"`
}

// A GrowShardsRequest asks for Total shards in all.
type GrowShardsRequest struct {
	Total int `json:"total"`
}

// A BackupRequest writes a backup to the blob store, unless one of that name is there.
type BackupRequest struct {
	Name string `json:"name"`
}

// A BackupReply says where a backup is.
type BackupReply struct {
	Key   string `json:"key"`
	Bytes int64  `json:"bytes"`
}
