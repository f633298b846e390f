package blob

import (
	"context"

	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/stscreds"
	"github.com/aws/aws-sdk-go-v2/service/sts"
)

// A roleEndpoint is where roles are assumed, unless the profile names a place for that alone. Empty means Amazon.
// The library makes its client for roles before it has read endpoint_url, and would send another store's keys to Amazon.
type roleEndpoint struct{ url string }

func (e *roleEndpoint) loadOptions() []func(*config.LoadOptions) error {
	return []func(*config.LoadOptions) error{
		config.WithAssumeRoleCredentialOptions(func(o *stscreds.AssumeRoleOptions) {
			if client, ok := o.Client.(*sts.Client); ok {
				o.Client = roleClient{client, e}
			}
		}),
		config.WithWebIdentityRoleCredentialOptions(func(o *stscreds.WebIdentityRoleOptions) {
			if client, ok := o.Client.(*sts.Client); ok {
				o.Client = roleClient{client, e}
			}
		}),
	}
}

func (e *roleEndpoint) aim(o *sts.Options) {
	if o.BaseEndpoint == nil && e.url != "" {
		o.BaseEndpoint = &e.url
	}
}

type roleClient struct {
	client   *sts.Client
	endpoint *roleEndpoint
}

func (c roleClient) AssumeRole(ctx context.Context, in *sts.AssumeRoleInput, options ...func(*sts.Options)) (*sts.AssumeRoleOutput, error) {
	return c.client.AssumeRole(ctx, in, append(options, c.endpoint.aim)...)
}

func (c roleClient) AssumeRoleWithWebIdentity(ctx context.Context, in *sts.AssumeRoleWithWebIdentityInput, options ...func(*sts.Options)) (*sts.AssumeRoleWithWebIdentityOutput, error) {
	return c.client.AssumeRoleWithWebIdentity(ctx, in, append(options, c.endpoint.aim)...)
}
