# Pages that imported the SDK failed during a rolling upgrade

- **Found by** a model tester of the clients: behind one URL, up to 11 of 12 pages did not start.
- **Cause.** A node served about 25 modules under unversioned URLs, and the proxy spread their requests over two releases.
- **Fix.** `/sdk/index.js` is one bundle. Older nodes still serve an `index.js` that imports modules, so until the cluster writes protocol version 6, a node answers a request for another module with `export * from` the same file under a new URL. The browser repeats that until the proxy picks an older node.
- **Rejected.** Serving the older modules would put two releases' SDKs into the jar. Status 503 would make nginx mark the node as failed.
- **Test.** `PageRoutesTest`.
- **First attempt.** A redirect to the same URL. Browsers follow only 20, so pages still failed when few of many nodes were old. With a scripted server that gave 1 request in 30 to the files of 0.5.0, 0 of 10 imports succeeded with redirects in Chromium and Firefox, and 10 of 10 with re-exports, in about 770 requests each.
- **Cost.** Such a page loads slowly. One that gets `index.js` just as the last older node stops can still fail.
