# Firefox counted a picture in a hidden tab as seen

- **Found by** a model tester: a player who opened their link in a second tab was charged the time since the hidden tab's prompt, and lost.
- **Cause.** The SDK took an animation frame as proof of a display. Firefox also runs them in a hidden tab.
- **Fix.** A picture has no display time while the page is hidden.
- **Test.** `media.test.js`: "a new tab resumes at 0 us after a hidden tab presented the image", which now runs a frame.
- **Cost.** None.
