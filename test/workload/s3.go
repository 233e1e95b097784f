package workload

import (
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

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
		return d.uploadParts(ctx, operation)
	}
	return newReply(d.sendRequest(ctx, method, operation.Path, operation.Content.Generate(), listHeaders(operation)...))
}

// sendRequest goes to a random node.
func (d *s3Driver) sendRequest(ctx context.Context, method, target string, body []byte, headers ...string) (testcluster.Response, error) {
	return sendSignedRequest(ctx, chooseEndpoint(d.workload.config.Endpoints), method, target, body, headers...)
}

func sendSignedRequest(ctx context.Context, endpoint testcluster.Endpoint, method, target string, body []byte, headers ...string) (testcluster.Response, error) {
	request := endpoint.NewRequest(ctx, method, "/"+target, bytes.NewReader(body), append(headers, "X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")...)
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
}

func (u multipartUpload) formatTarget() string {
	return Prefix + u.Key + "?uploadId=" + url.QueryEscape(u.UploadID)
}

func (d *s3Driver) uploadParts(ctx context.Context, operation Operation) reply {
	var upload multipartUpload
	if err := d.fetchXML(ctx, http.MethodPost, operation.Path+"?uploads", &upload, tagHeader, operation.Value.Tag); err != nil {
		return reply{outcome: history.Refused, err: err}
	}
	var parts []byte
	for index, part := range slices.Collect(slices.Chunk(operation.Content.Generate(), s3PartSize)) {
		response, err := d.sendRequest(ctx, http.MethodPut, fmt.Sprint(upload.formatTarget(), "&partNumber=", index+1), part)
		if err != nil {
			d.workload.checkUploadIsKnown(upload.formatTarget(), response)
			return reply{outcome: history.Refused, err: err}
		}
		parts = fmt.Appendf(parts, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, response.Header.Get("ETag"))
	}
	body := []byte("<CompleteMultipartUpload>" + string(parts) + "</CompleteMultipartUpload>")
	endpoint, start := chooseEndpoint(d.workload.config.Endpoints), time.Now()
	response, err := sendSignedRequest(ctx, endpoint, http.MethodPost, upload.formatTarget(), body, listHeaders(operation)...)
	if err == nil && !bytes.Contains(response.Body, []byte("</CompleteMultipartUploadResult>")) {
		err = fmt.Errorf("error after status 200: %s", response.Body)
	}
	if !d.workload.clockJumps.canExpireCompletion(endpoint.URL, start) {
		d.workload.checkUploadIsKnown(upload.formatTarget(), response)
	}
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
