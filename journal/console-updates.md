# The console updates in place

*This still holds.*

## The problem
Pages had no scripts, and reloaded by `<meta http-equiv="refresh">`. In Chromium each reload reset scrolling and focus, and it would also have emptied a search box.

## Options
Only the last was built.

| design | verdict |
|---|---|
| never reload | A page that is left open shows an old "healthy" as if it were new. |
| reload a frame | Focus and scrolling inside the frame are lost all the same. |
| **one small script that fetches the page and changes what differs** | The server still makes all HTML, so escaping stays in one place. The content policy allows only the console's own files. |

When an update fails, the old page stays, grey and dated. Replacing it with the error would lose the reader's place at every election.

The session's cookie went from `Strict` to `Lax`, since a link from another site otherwise always led to the login form. No GET changes anything,
and posts from other sites are refused by their origin.
