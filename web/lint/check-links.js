// Checks the links of the Markdown files in the arguments. The working directory is the root of the checked tree.
import { findBrokenLinks } from './markdown-links.js';

const paths = process.argv.slice(2);
const problems = findBrokenLinks(process.cwd(), paths);
for (const problem of problems) console.error(problem);
console.log(`${problems.length} broken links in ${paths.length} Markdown files under ${process.cwd()}`);
process.exitCode = paths.length > 0 && problems.length === 0 ? 0 : 1;
