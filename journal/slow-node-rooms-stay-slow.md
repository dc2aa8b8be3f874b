# The rooms of a starved node sometimes stay slow

- **Found by:** the regression case `slow_node_keeps_its_rooms`
- **Symptom:** A minute after one node lost most of its CPU, its rooms' median wait was 357 to 619 ms in three of six runs, against a
  limit of 300 ms. `status` reported a risk, and new rooms avoided the node.
- **Cause:** Not traced. The case passed on 0.3.0, so this may be a regression.
- **Open:** No fix was tried.
- **Test:** That case, which is listed as expected to fail.
