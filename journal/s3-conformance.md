# Results of ceph/s3-tests

Of the 886 tests in `test_s3.py` and `test_headers.py` of ceph/s3-tests (commit 5b39871), 239 pass,
94 are skipped by the suite and 553 fail. They ran against three node processes of the first release, with one token for
all users, and with the suite's cleanup changed from ListObjectVersions to ListObjectsV2. The count
is one full run plus a rerun of 8 tests: 5 after fixes, and 3 that had timed out on a loaded machine.

| Failures | Cause |
|---|---|
| 468 | `NotImplemented`: encryption, versioning, ACLs, policies, object lock, lifecycle, CORS, tags, GetObjectAttributes and Ceph extensions. |
| 25 | Signature Version 2. |
| 24 | Browser form uploads (PostObject). |
| 8 | Other tests that need owners, ACLs, IAM, anonymous access or delete markers. |
| 7 | Tests that cannot make boto3 send the headers that they intend, and are marked as failing on Ceph too. |
| 5 | A multipart object has no stored checksum if the body of a part was skipped. These tests also need GetObjectAttributes. |
| 3 | PutObject creates a bucket. |
| 3 | Reads by `partNumber`. |
| 2 | An MD5 ETag is expected without `Content-MD5`, which that release did not give. |
| 2 | An unknown `Expect` value gets 417. |
| 6 | One each: `Prefix` is URL-encoded in ListObjects; UTF-8 metadata is returned unchanged, not as Latin-1; the region is not Ceph's `default`; a copy range past the end is `InvalidArgument`, not `InvalidRange`; a part number listed twice is refused; a key with U+008A is valid. |
