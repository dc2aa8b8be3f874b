// Records a moderator's decision on a held win. The running backend acts on it within a second.
import { ReviewQueue } from './reviews.js';

const [stateDirectory, reviewId, decision] = process.argv.slice(2);
if (decision !== 'approve' && decision !== 'reject') {
  console.error('Usage: node decide.js STATE_DIRECTORY REVIEW_ID approve|reject');
  process.exit(2);
}
new ReviewQueue(stateDirectory).saveDecision(reviewId, decision);
