# The marker was uploaded without Content-Length

- **Found by.** An independent model tester of the operator's tools, by reading the code.
- **How it showed.** A test server that requires the header answered 411, so the archive could not write its marker.
- **Cause.** Without TLS, the S3 client sends an empty object in chunks.
- **Fix.** The marker has one line of content. Empty markers stay valid.
- **Test.** `TestMarkerUploadHasAContentLength`.
- **Cost** (estimated). None.
