/**
 * The site's own record of who asked what, and of what data left the site: lines of JSON for each
 * question, in a file for each hour. Each asking site has a share of the space, which no other site
 * can take.
 */
package org.muster.peer.audit;
