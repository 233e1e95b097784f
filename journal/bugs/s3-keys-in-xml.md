# `s3cmd del -r` deleted another key

**Found by** a model's test of S3 clients with keys that XML cannot represent literally.

**Symptoms.** For `d\r/x`, `s3cmd del -r` deleted `d\n/x`, kept `d\r/x` and exited with 0. It also kept the `Icon\r` files of macOS. With U+0001 in
a key, boto3 and the Go SDK could not parse the response to CreateMultipartUpload. ListBuckets named `odd\x01` as `odd\ufffd`.

**Causes.** s3cmd does not escape a carriage return, and an XML parser converts it to a line feed. XML 1.0 forbids `&#x1;`, and `encoding/xml` writes
U+FFFD in its place.

**Fix.** DeleteObjects keeps an unescaped carriage return. If a line feed follows it, which a writer on Windows produces for a line feed alone, or
if the key has CDATA, the request gets `MalformedXML`. Responses without an `encoding-type` omit a name that XML forbids.

**Unchanged.** With `encoding-type=url`, the listings of boto3 and rclone were right. Without it, a listing has `&#x1;` and fails in the client's parser:
an omitted key would be a wrong listing. DeleteObjects with such a character gets `MalformedXML`, and deletes nothing.

**Cost.** An unescaped CRLF in a key of DeleteObjects, which meant a line feed, is now refused.

**Tests.** `api/s3/xml_key_test.go`.
