package api

import "capline/internal/proto/job"

// Calls about who may read a job.
var (
	// SetTags answers once every shard obeys, and a restore would keep the change.
	SetTags = Method[TagsRequest, TagsReply]{Name: "set-tags", Roles: operators, Dated: true}
	// KnowTags refuses any that no owner has ever had, which may be a misspelling.
	KnowTags = Method[[]string, None]{Name: "know-tags", Roles: operators}
	// NameReaders turns tags and owners' names into a job's terms. It refuses any that the cluster does not know.
	NameReaders = Method[ReadersRequest, job.Readers]{Name: "name-readers", Roles: watchers}
	// NumberOwner returns the Number of the owner with a name or number.
	NumberOwner = Method[string, Number]{Name: "number-owner", Roles: watchers}
	// ListTags counts owners, and names none.
	ListTags = Method[None, TagList]{Name: "list-tags", Roles: watchers}
)

// A TagsRequest gives tags to the named enrollments and takes others away: for all of them or none.
// A name does not stand for those that are merged with it.
type TagsRequest struct {
	Names []string `json:"names"`
	Give  []string `json:"give,omitempty"`
	Take  []string `json:"take,omitempty"`
	// Numbered is set by Caller.SetTags, in place of Names that are too many for a call.
	Numbered *Numbered `json:"numbered,omitempty"`
}

// A TagsReply names, in Lacking, the enrollments that keep an owner from a tag that it was given, since they are merged with it and lack that.
type TagsReply struct {
	Lacking []string `json:"lacking,omitempty"`
}

// A ReadersRequest admits only the owners who have every tag of Require, and are not in Exclude, by name or number.
type ReadersRequest struct {
	Require []string `json:"require,omitempty"`
	Exclude []string `json:"exclude,omitempty"`
}

// A TagList has, in order, the tags that some enrollment has.
type TagList struct {
	Tags []TagCount `json:"tags"`
}

// A TagCount counts the owners with a tag who were seen in the last day.
type TagCount struct {
	Tag    string `json:"tag"`
	Owners int    `json:"owners"`
}
