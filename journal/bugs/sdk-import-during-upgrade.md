# Pages that imported the SDK failed during a rolling upgrade

- **Found by** a model tester of the clients: behind one URL, up to 11 of 12 pages did not start.
- **Cause.** A node served about 25 modules under unversioned URLs, and the proxy spread their requests over two releases.
- **Fix.** `/sdk/index.js` is one bundle. Older nodes still serve an `index.js` that imports modules, so until the cluster writes protocol version 6, a node answers a request for another module with a redirect to the same URL. The browser repeats it until the proxy picks an older node.
- **Rejected.** Serving the older modules would put two releases' SDKs into the jar. Status 503 would make nginx mark the node as failed.
- **Test.** `PageRoutesTest`.
- **Cost.** Browsers follow 20 redirects. In this one upgrade, a page that gets `index.js` from one of the last older nodes of a large cluster can still fail.
