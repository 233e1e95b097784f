package workload

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/wutong-build/dedupvol/internal/platform/auth"
	"github.com/wutong-build/dedupvol/internal/testsupport/history"
	"github.com/wutong-build/dedupvol/test/testcluster"
)

// s3Driver signs its own requests, because an SDK would hide retries from the history.
type s3Driver struct{ workload *Workload }

func (*s3Driver) getName() string { return "s3" }

// adaptOperation models a delete, which in S3 also succeeds on an absent key, as a write of absence.
func (*s3Driver) adaptOperation(operation *Operation) {
	if operation.IfMatch = ""; operation.Kind == history.Delete {
		operation.Kind = history.Put
	}
}

func (d *s3Driver) sendOperation(ctx context.Context, operation Operation) reply {
	method := methodsByKind[operation.Kind]
	if operation.Kind == history.Put && operation.Value == (history.Value{}) {
		method = http.MethodDelete
	}
	if operation.Variant == variantMultipart && operation.Content.Size > 0 {
		upload, err := d.uploadParts(ctx, operation)
		if err != nil {
			return reply{outcome: history.Refused, err: err}
		}
		return d.completeUpload(ctx, operation, upload)
	}
	return newReply(d.sendRequest(ctx, method, operation.Path, operation.Content.Generate(), listHeaders(operation)...))
}

// sendRequest goes to a random node.
func (d *s3Driver) sendRequest(
	ctx context.Context, method, target string, body []byte, headers ...string,
) (testcluster.Response, error) {
	return sendSignedRequest(ctx, chooseEndpoint(d.workload.config.Endpoints), method, target, body, headers...)
}

func sendSignedRequest(
	ctx context.Context, endpoint testcluster.Endpoint, method, target string, body []byte, headers ...string,
) (testcluster.Response, error) {
	request := endpoint.NewRequest(ctx, method, "/"+target, bytes.NewReader(body),
		append(headers, "X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")...)
	accessKey, secretKey := auth.SplitBearer(endpoint.Token)
	return testcluster.SendRequest(signer.SignV4(*request, accessKey, secretKey, "", "us-east-1"))
}

func (d *s3Driver) fetchXML(ctx context.Context, method, target string, result any, headers ...string) error {
	response, err := d.sendRequest(ctx, method, target, nil, headers...)
	if err != nil {
		return err
	}
	return xml.Unmarshal(response.Body, result)
}

// s3PartSize is the minimum size of every part but the last.
const s3PartSize = 5 << 20

type multipartUpload struct {
	Key      string
	UploadID string `xml:"UploadId"`
	partsXML string
}

func (u multipartUpload) formatTarget() string {
	return Prefix + u.Key + "?uploadId=" + url.QueryEscape(u.UploadID)
}

// uploadParts begins an upload and sends all of its parts.
func (d *s3Driver) uploadParts(ctx context.Context, operation Operation) (upload multipartUpload, err error) {
	err = d.fetchXML(ctx, http.MethodPost, operation.Path+"?uploads", &upload, tagHeader, operation.Value.Tag)
	if err != nil {
		return upload, err
	}
	for index, part := range slices.Collect(slices.Chunk(operation.Content.Generate(), s3PartSize)) {
		target := fmt.Sprint(upload.formatTarget(), "&partNumber=", index+1)
		response, err := d.sendRequest(ctx, http.MethodPut, target, part)
		if err != nil {
			d.workload.checkUploadIsKnown(upload.formatTarget(), response)
			return upload, err
		}
		upload.partsXML += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>",
			index+1, response.Header.Get("ETag"))
	}
	return upload, nil
}

func (d *s3Driver) completeUpload(ctx context.Context, operation Operation, upload multipartUpload) reply {
	body := []byte("<CompleteMultipartUpload>" + upload.partsXML + "</CompleteMultipartUpload>")
	endpoint := chooseEndpoint(d.workload.config.Endpoints)
	response, err := sendSignedRequest(ctx, endpoint, http.MethodPost, upload.formatTarget(), body,
		listHeaders(operation)...)
	if err == nil && !bytes.Contains(response.Body, []byte("</CompleteMultipartUploadResult>")) {
		err = fmt.Errorf("error after status 200: %s", response.Body)
	}
	d.workload.checkUploadIsKnown(upload.formatTarget(), response)
	if isUnknownUpload(response) {
		d.workload.RecordEvent("s3 completion of an unknown upload", "path", operation.Path, "endpoint", endpoint.URL)
		return reply{outcome: history.Refused, err: err} // this 404 says nothing about the path
	}
	return newReply(response, err)
}

// abortUploads aborts one page of the incomplete uploads.
func (d *s3Driver) abortUploads(ctx context.Context) error {
	var listing struct{ Upload []multipartUpload }
	if err := d.fetchXML(ctx, http.MethodGet, Prefix+"?uploads", &listing); err != nil {
		return err
	}
	return testcluster.RunParallel(len(listing.Upload), 8, func(index int) error {
		_, err := d.sendRequest(ctx, http.MethodDelete, listing.Upload[index].formatTarget(), nil)
		return err
	})
}
