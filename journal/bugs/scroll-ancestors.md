# The SDK watched the wrong elements for scrolls and keys

- **Found by:** a model tester of the clients
- **Symptom:** A chat that scrolled itself made the SDK drop taps. A touch that stopped a scroll still answered on a zoomed page
  or in a slot. A button bound inside a template's clone ignored taps and keys.
- **Cause:** A binding listened to every scroll in the document and root that its element had at binding.
- **Fix:** It listens to the element's own ancestors across slots, frames and the visual viewport, and finds them again in the
  next frame and on each input.
- **Test:** The last tests of `answer-binding.spec.js`.
