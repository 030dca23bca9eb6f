/**
 * The site's own record of who asked what, and of what left: one line of JSON for each question, in
 * a file for each hour.
 */
package org.muster.site.audit;
