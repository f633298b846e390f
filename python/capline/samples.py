"""The texts on which a converted model is compared with its original. No weight depends on them."""

PLAIN = [
    "A warm, funny and beautifully acted film. I would gladly see it again.",
    "The plot is tedious, the jokes fall flat, and it's an hour too long. Don't bother!",
    "From: dana@example.com\nSubject: Re: draft agreement\n\nHi Lee,\n\nCounsel's comments on clause 4.2(b) are attached.\r\n\r\n> Can we sign by 03/11?\n",
    "Invoice 20417: $12,480.50 is 30 days overdue.\tPlease pay to account 0012-3456 at https://example.org/pay?id=7&x=1",
    "<html><body><p>WIN a FREE cruise!!!   Click <a href='#'>here</a> now&nbsp;&mdash; you'LL love it</p></body></html>",
]

ODD = [
    "Grüße aus Köln! L’été à İstanbul, cafe\u0301, ﬁn, Ａｂｃ ½. Договор подписан. ΟΔΟΣ. تم توقيع العقد. अनुबंध",
    "契約書を送りました。请查收。계약서 👩🏽‍💻🇩🇪 \u200b\u00ad\u00a0\x07\ufffd\U000e0041",
    "ok",
]

# The last is longer than most models read.
SAMPLES = [*PLAIN, *ODD, "\n".join(f"{n}. {PLAIN[n % len(PLAIN)]}" for n in range(70))]
