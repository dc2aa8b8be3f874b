import { existsSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { pathToFileURL } from 'node:url';
import { parsers } from 'prettier/plugins/markdown';

/** @typedef {{type: string, url?: string, value?: string, children?: MarkdownNode[], position: {start: {line: number}}}} MarkdownNode */

/**
 * Describes each link or image whose file or heading does not exist under `rootDirectory`. Skips absolute URLs.
 * @param {string} rootDirectory
 * @param {string[]} paths Markdown files, relative to `rootDirectory`.
 */
export function findBrokenLinks(rootDirectory, paths) {
  const rootUrl = pathToFileURL(`${rootDirectory}/`);
  return paths.flatMap((path) => {
    const fileUrl = pathToFileURL(join(rootDirectory, path));
    return readNodes(fileUrl).flatMap(({ url, position }) => {
      const problem = url === undefined || URL.canParse(url) ? undefined : findProblem(new URL(url, fileUrl), rootUrl);
      return problem ? `${path}:${position.start.line}: ${url} ${problem}` : [];
    });
  });
}

/**
 * @param {URL} target
 * @param {URL} rootUrl
 */
function findProblem(target, rootUrl) {
  if (!target.href.startsWith(rootUrl.href)) return 'is outside the root directory';
  if (!existsSync(target)) return 'does not exist';
  if (!target.hash || !target.pathname.endsWith('.md')) return undefined;
  return readAnchors(target).has(decodeURIComponent(target.hash.slice(1))) ? undefined : 'matches no heading';
}

/**
 * Derives anchors from headings as GitHub does.
 * @param {URL} fileUrl
 */
function readAnchors(fileUrl) {
  /** @type {Set<string>} */
  const anchors = new Set();
  for (const heading of readNodes(fileUrl).filter(({ type }) => type === 'heading')) {
    const text = flattenTree(heading)
      .map(({ value }) => value ?? '')
      .join('');
    const slug = text
      .toLowerCase()
      .replace(/[^\p{L}\p{M}\p{N}_ -]/gu, '')
      .replaceAll(' ', '-');
    let anchor = slug;
    for (let index = 1; anchors.has(anchor); index++) anchor = `${slug}-${index}`;
    anchors.add(anchor);
  }
  return anchors;
}

/** @param {URL} fileUrl */
function readNodes(fileUrl) {
  return flattenTree(parsers.markdown.parse(readFileSync(fileUrl, 'utf8'), /** @type {any} */ ({})));
}

/**
 * @param {MarkdownNode} node
 * @returns {MarkdownNode[]}
 */
function flattenTree(node) {
  return [node, ...(node.children ?? []).flatMap(flattenTree)];
}
