# nginx refused a large body with HTML

- **Found by** a model tester: the host clients reported `invalid_response` for a body over 1 MiB.
- **Cause.** `deploy/nginx.conf` enforced the limit itself, with the default error page.
- **Fix.** It returns the API's `too_large`.
- **Test.** `proxy.spec.js`: "nginx refuses a large body with the error code of the API".
- **Cost.** None.
