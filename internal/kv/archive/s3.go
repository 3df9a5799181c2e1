package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	s3Scheme = "s3://"
	s3Syntax = "s3://BUCKET[/PREFIX][?endpoint=URL&region=REGION]"
	// maxIdleConnectionCount exceeds the concurrent requests of a backup of 1,000 stores. A request that finds the
	// pool full closes its connection, whose port then stays in TIME_WAIT for a minute.
	maxIdleConnectionCount = 4096
)

type s3Location struct {
	bucket, prefix, region string
	endpoint               *url.URL
}

// parseS3Location refuses everything that could hold credentials, because a location is shown in the status.
func parseS3Location(location string) (s3Location, error) {
	invalid := fmt.Errorf("invalid archive location: expected %s, with the credentials in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY", s3Syntax)
	parsed, err := url.Parse(location)
	if err != nil || parsed.User != nil || parsed.Fragment != "" || s3utils.CheckValidBucketName(parsed.Host) != nil {
		return s3Location{}, invalid
	}
	query, queryErr := url.ParseQuery(parsed.RawQuery)
	endpoint, err := url.Parse(cmp.Or(query.Get("endpoint"), "https://s3.amazonaws.com"))
	result := s3Location{bucket: parsed.Host, prefix: strings.Trim(parsed.Path, "/"), region: query.Get("region"), endpoint: endpoint}
	query.Del("endpoint")
	query.Del("region")
	if err != nil || queryErr != nil || len(query) > 0 || endpoint.Host == "" || endpoint.Scheme != "http" && endpoint.Scheme != "https" ||
		strings.TrimSuffix(endpoint.String(), "/") != endpoint.Scheme+"://"+endpoint.Host {
		return s3Location{}, invalid
	}
	return result, nil
}

type s3Bucket struct {
	s3Location
	client minio.Core
}

func openS3Bucket(location string) (Bucket, error) {
	parsed, err := parseS3Location(location)
	if err != nil {
		return nil, err
	}
	keyID, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if keyID == "" || secret == "" {
		return nil, fmt.Errorf("open the archive %s: AWS_ACCESS_KEY_ID or AWS_SECRET_ACCESS_KEY is not set", location)
	}
	isSecure := parsed.endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = maxIdleConnectionCount, maxIdleConnectionCount
	client, err := minio.New(parsed.endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(keyID, secret, os.Getenv("AWS_SESSION_TOKEN")),
		Secure: isSecure, Region: parsed.region, MaxRetries: 3, Transport: transport,
	})
	return &s3Bucket{parsed, minio.Core{Client: client}}, err
}

func (b *s3Bucket) convertError(operation, name string, err error) error {
	if response, isRefusal := errors.AsType[minio.ErrorResponse](err); isRefusal && response.Code == minio.NoSuchKey {
		// The library also gives that code to every 404 without an S3 error document.
		if err = fs.ErrNotExist; response.XMLName.Local == "" {
			err = errors.New("status 404 without an S3 error document, as from a gateway")
		}
	} else if isRefusal && response.Code == minio.PreconditionFailed {
		err = fs.ErrExist
	} else if isRefusal && response.Code == minio.InvalidRange {
		err = ErrDamaged
	} else if err == nil {
		return nil
	}
	return &fs.PathError{Op: operation, Path: s3Scheme + path.Join(b.bucket, b.prefix, name), Err: err}
}

func (b *s3Bucket) Create(ctx context.Context, name string, content *io.SectionReader) error {
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	_, err := b.client.Client.PutObject(ctx, b.bucket, path.Join(b.prefix, name), content, content.Size(), options)
	return b.convertError("create", name, err)
}

func (b *s3Bucket) Open(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		options.Set("Range", fmt.Sprintf("bytes=%d-", offset))
	}
	body, _, _, err := b.client.GetObject(ctx, b.bucket, path.Join(b.prefix, name), options)
	return body, b.convertError("open", name, err)
}

func (b *s3Bucket) List(ctx context.Context, directory string) iter.Seq2[Entry, error] {
	return func(yield func(Entry, error) bool) {
		prefix := path.Join(b.prefix, directory) + "/"
		for object := range b.client.ListObjectsIter(ctx, b.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
			if object.Key == prefix { // Other programs create such a marker for a directory.
				continue
			}
			if !yield(Entry{path.Base(object.Key), object.LastModified}, b.convertError("list", directory, object.Err)) || object.Err != nil {
				return
			}
		}
		if ctx.Err() != nil { // The listing then ends without an error.
			yield(Entry{}, ctx.Err())
		}
	}
}

func (b *s3Bucket) Delete(ctx context.Context, name string) error {
	err := b.convertError("delete", name, b.client.RemoveObject(ctx, b.bucket, path.Join(b.prefix, name), minio.RemoveObjectOptions{}))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
