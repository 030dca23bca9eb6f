/**
 * One site's rows: planning SQL, storing logs, computing on them, and reading them from real
 * sources or making them up. Nothing here knows how peers talk.
 */
package org.muster.data;
