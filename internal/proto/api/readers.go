package api

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Calls about who may read a job.
var (
	// SetTags answers once every shard obeys, and a restore would keep the change.
	SetTags = Method[TagsRequest, TagsReply]{Name: "set-tags", Roles: operators, Dated: true}
	// NameReaders turns tags and owners' names into a job's terms. It refuses any that the cluster does not know.
	NameReaders = Method[ReadersRequest, job.Readers]{Name: "name-readers", Roles: watchers}
	// FindReaders lists the tags, or else the owners with a word in their names.
	FindReaders = Method[ReadersSearch, ReadersFound]{Name: "find-readers", Roles: watchers}
)

// A TagsRequest gives tags to the named enrollments and takes others away: for all of them or none.
// A name does not stand for those that are merged with it.
type TagsRequest struct {
	Names []string `json:"names"`
	Give  []string `json:"give,omitempty"`
	Take  []string `json:"take,omitempty"`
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

// MaxFound is the most owners that a search may match. One that matches more is refused, so that no call lists the volunteers.
const MaxFound = 20

// A ReadersSearch finds the owners whose names have each of these whole words, in either case. With none it asks for the tags.
type ReadersSearch struct {
	Words string `json:"words,omitempty"`
}

// ReadersFound answers a ReadersSearch.
type ReadersFound struct {
	Tags   []TagCount   `json:"tags,omitzero"`
	Owners []FoundOwner `json:"owners,omitzero"`
}

// A TagCount counts the owners with a tag who were seen in the last day.
type TagCount struct {
	Tag    string `json:"tag"`
	Owners int    `json:"owners"`
}

// A FoundOwner is an enrollment, with the tags that its owner has.
type FoundOwner struct {
	Number ident.Enrollment `json:"number"`
	Name   string           `json:"name"`
	Tags   job.Tags         `json:"tags,omitempty"`
}
