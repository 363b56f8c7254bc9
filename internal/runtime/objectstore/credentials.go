package objectstore

import "github.com/minio/minio-go/v7/pkg/credentials"

// Credentials sign the requests of a Bucket. Only temporary ones have a SessionToken.
type Credentials struct {
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
	SessionToken    string `json:"session_token,omitempty"`
}

// CredentialSource is called for each request, so that temporary credentials can be renewed.
type CredentialSource func() (Credentials, error)

// Retrieve implements credentials.Provider.
func (load CredentialSource) Retrieve() (credentials.Value, error) {
	loaded, err := load()
	return credentials.Value{
		AccessKeyID: loaded.AccessKeyID, SecretAccessKey: loaded.SecretAccessKey, SessionToken: loaded.SessionToken,
		SignerType: credentials.SignatureV4,
	}, err
}

// RetrieveWithCredContext implements credentials.Provider.
func (load CredentialSource) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return load.Retrieve()
}

// IsExpired implements credentials.Provider.
func (CredentialSource) IsExpired() bool { return true }
