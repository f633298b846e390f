package client

import (
	"context"

	"capline/internal/proto/api"
	"capline/internal/proto/job"
)

// Types of the calls about who may read a job.
type (
	// Readers say which owners may read a job. The zero value admits all.
	Readers = job.Readers
	// A ReadersRequest names the tags that every reader must have, and the owners who may not read.
	ReadersRequest = api.ReadersRequest
	// A TagCount counts the owners with a tag who were seen in the last day.
	TagCount = api.TagCount
	// A TagsRequest gives tags to enrollments and takes others away.
	TagsRequest = api.TagsRequest
	// A TagsReply names the enrollments that keep a merged owner from a tag that it was given.
	TagsReply = api.TagsReply
)

// Readers returns what [JobOptions] and [RerunOptions] take. An unknown name or tag is Invalid.
// They know owners by their numbers, so use them only with this cluster.
func (c *Client) Readers(ctx context.Context, request ReadersRequest) (Readers, error) {
	return api.NameReaders.Call(ctx, c.caller, request)
}

// Tags lists, in order, those that some owner has.
func (c *Client) Tags(ctx context.Context) ([]TagCount, error) {
	list, err := api.ListTags.Call(ctx, c.caller, api.None{})
	return list.Tags, err
}

// SetTags is the operator's. It returns once every shard obeys the change, and a restore would keep it.
// It takes effect for all of the names at once, however many they are, or for none.
func (c *Client) SetTags(ctx context.Context, request TagsRequest) (TagsReply, error) {
	if len(request.Names) == 0 {
		return TagsReply{}, nil
	}
	return c.caller.SetTags(ctx, request)
}
